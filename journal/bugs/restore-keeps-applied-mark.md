# After a restore, an entry counted as applied although its writes were gone

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** A backup had a pending deposit, which the operator then applied. The deployment was emptied, and the backup restored into it. The balance lacked the deposit, and `apply` refused its entry as applied.

**Cause.** [The check for an empty target](restore-merges-reconciliation-logs.md) accepted settled entries, and a restore only adds rows, so the target's mark stayed.

**Fix.** `restore` refuses a target with an applied entry, purged or not. A dismissal says nothing about the rows, so it may stay.

**Cost.** A deployment that has applied any entry can no longer be emptied and restored into, even from a later backup. The restore needs a new deployment.

**Test.** The scenario `restore-keeps-applied-mark`.
