# A paused `restore` whose job had ended wrote purged reconciliation entries back

**Found by** an independent tester (a model), on the fixes to jobs, transactions and timelines.

**Symptom.** `reconcile export` showed a purged key and value again.

**Cause.** The rows of the reconciliation log go through the Admin service, so they required no cursor and no header.

**Fix.** That request carries the [condition on the job's header](stalled-restore-overwrites-live-data.md).

**Cost.** One field, which earlier binaries ignore.

**Tests.** `reconcile`: `TestRestoreOfAnEndedJobWritesNothing`.
