# Entries that were restored from two successive deployments were applied in the order of their timestamps

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** `apply --all --overwrite` in the third deployment left the first deployment's value.

**Cause.** A restore set every fork to zero, which erased the difference between the deployments.

**Fix.** A restored row keeps its original fork and counts its restores. Each restore lowers its [order group](sibling-entry-applied-last.md) by one deployment.

**Remaining.** An earlier release has recorded neither, so the entries that it has restored count as those of one deployment.

**Cost.** Two fields in a restored row, which earlier releases ignore.

**Test.** `reconcile`: `TestEntriesOfSuccessiveDeploymentsKeepTheirOrder`.
