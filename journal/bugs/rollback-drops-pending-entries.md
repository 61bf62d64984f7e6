# Keeping a primary that was restored from an earlier timeline dropped pending reconciliation entries

**Found by** an independent tester (a model), on the fixes to reconciliation.

**Symptom.** An acknowledged commit was neither in the data nor in the log. 148423d has this bug too.

**Cause.** The collector ignored the log's own rows in lost batches, and relied on the original batches. The shards discard those once both sites have the rows.

**Fix.** Such a row is merged again, unless the kept history contains its commit. Its fork is lowered to that of the rollback, so it stays in order with the other commits of its timeline, and no client's write is hidden from the conflict check.

**Cost.** A failover that loses a merge writes those rows twice.

**Tests.** `reconcile`: `TestRollbackOfSiteAcrossTimelinesKeepsPendingEntriesInOrder`, `TestEntryOfAbandonedTimelineIsDroppedIfItsCommitIsKept`. Scenario `rollback-drops-pending-entries`.
