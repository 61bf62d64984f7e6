# A restored reconciliation log kept two entries for one transaction

**Found by** an independent tester (a model), on operator tools.

**Symptom.** A backup stored the log after `node recover`, before a `reconcile` command had joined the undecided copies. After the restore, such a transaction had two entries for good, and `apply --all` left one pending.

**Cause.** The join recognized an undecided entry without missing shards by an ID one above its fork timestamp. A restore zeroes that timestamp, and a merge that is repeated after a rollback lowers it.

**Fix.** Every entry that is not filed under a proven commit timestamp is a candidate for the join, whatever its fork.

**Cost.** A summary also holds the IDs of uncertain entries without missing shards in memory.

**Tests.** `reconcile`: `TestRestoredUndecidedEntryJoinsTheEntryOfItsCommit`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so `node recover` keeps those transactions, and the scenario is deleted.
