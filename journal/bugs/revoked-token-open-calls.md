# A revoked token could still run requests on calls that it had opened earlier

**Found by** an independent tester (a model), on security.

**Symptom.** `Get`, `Commit` and `RunProcedure` succeeded 70 s after `token revoke`.

**Cause.** A call was authenticated when its headers arrived, and the client chooses when the request follows. HTTP bodies had the same fault.

**Fix.** Credentials are checked again once the request has arrived. A unary request that has started finishes, because `UNAUTHENTICATED` would deny its effect.

**Cost.** One more check for a request that arrives over 500 ms after its headers.

**Tests.** `server`: `TestRequestsThatArriveAfterRevocationDoNotRun`.
