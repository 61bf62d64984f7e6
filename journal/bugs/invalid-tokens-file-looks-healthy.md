# A node that refused all tokens passed `/readyz` and `status --check`

**Found by** an independent tester (a model), on the fixes to credentials and limits.

**Symptom.** With a truncated `tokens.json`, every token got HTTP 503, and no health signal changed.

**Cause.** Only authentication used the state that [an earlier fix](invalid-credentials-file.md) had added.

**Fix.** Heartbeats carry the names of the invalid files, and `status` reports the problem `invalid_credentials_file`. Readiness fails for `ca.crt`, and for `tokens.json` if its last valid contents had a token. A node that knew no token refuses nobody whom it served before, so it stays ready.

**Cost.** If the file is invalid on all nodes, a load balancer also cuts off the clients that do not depend on it.

**Tests.** `server`: `TestInvalidTokensFileFailsReadinessAndIsAFindingOnOtherNodes`. `health`: `TestInvalidCredentialsFileIsAProblem`.
