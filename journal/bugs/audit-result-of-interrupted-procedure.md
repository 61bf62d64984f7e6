# The audit log reported a successful switchover as failed if its command was interrupted

**Found by** an independent tester (a model), on security.

**Symptom.** The only record said `failed: context canceled`.

**Cause.** The call's error was recorded as the result, although a procedure continues without its call. Unary commands had the same fault.

**Fix.** The result is the procedure's final state. It stays empty if the call ends before that, or with an unknown outcome.

**Cost.** None.

**Tests.** `server`: `TestAuditResultIsTheProceduresAndNotTheCalls`.
