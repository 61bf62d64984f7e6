# After `node remove`, `node recover` said that every group had a majority, and left shards unavailable

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** Two of five primary nodes were lost, and `node remove` did not finish. `node recover --lost 4,5 --force` then sent no order and succeeded. Three of ten shards stayed without a leader.

**Cause.** The removal took the dead nodes out of the placements of groups that had no leader to carry that out. `node recover` counted majorities in those placements, not among the voters.

**Fix.** A primary's shard without a leader keeps its placement. `node recover` counts the reported voters, and lists every group without a leader; the replicas' own survey decides which are re-formed.
A moving shard's placement also stores its previous voters, because no report survives a restart. Two other counts of the placement use them: `rejoin --lost` could give up a shard that
a surviving voter still had, and a node could keep shipping while most of a moving shard's voters had just started.

**Cost.** One more change of the site's state per moved shard, at most. A dry run can list a shard that is only electing a leader.

**Tests.** `control`: `TestRecoveryAfterRemovalCountsVoters` and `TestMovingShardKeepsItsPreviousVotersUntilItHasSettled`. `failover`: `TestShardIsNotDestroyedWhileAPreviousVoterSurvives`.
