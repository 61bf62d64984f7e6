# After a control election in the rejoining site, `rejoin` reported 0 lost commits although there were 100

**Found by** an independent tester (a model), following leads from other tests.

**Symptom.** `rejoin` and `reconcile export` succeeded without a warning while the lost commits were still crossing the link.

**Cause.** A new control leader sent its list of lost batches before the shards had reported to it, and the primary took the empty list for the truth.
The same list decides when tombstones may be swept.

**Fix.** The list names its timeline and the number of shards that have not reported. The primary's status has their total as `unreported_shard_count`.
The commands wait for it to reach zero, or else warn, and `rejoin` then says that the log is incomplete. The tombstones wait too.

**Cost.** While a standby's shard has never reported to its control leader, each `reconcile` command waits 15 s before it warns. An earlier release's list is trusted as before.

**Tests.** `control`: `TestStandbySaysWhichOfItsShardsMayHoldUnlistedLostBatches`, `TestLogIsIncompleteUntilEveryShardOfBothSitesHasReported`.
