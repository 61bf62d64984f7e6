# The role `read` could remove every administrative command from the output of `audit`

**Found by** an independent tester (a model), on security.

**Symptom.** After 10,000 calls of `RecordCommand`, the highest `--limit` listed only those.

**Cause.** The files were per role, but the limit applied to all roles together. So did the lock around each sync.

**Fix.** The limit and the lock apply to each role.

**Cost.** A listing can have `--limit` records of each role.

**Tests.** `audit`: `TestRotationKeepsResultsAndOtherRoles`.
