# After lost history, `reconcile apply --all` overwrote confirmed commits

**Status.** Fixed, from deployment version 4. **Found by** a test of the runbook "Repair lost history" on real processes.

**Symptom.** A primary was restored from copies and continued without its standby. After a promotion of the standby and a rejoin, its entries had
`changed_since_fork: false`. `apply --all` replaced a confirmed row with an `if-absent` transaction, and undid a confirmed put and a confirmed delete.

**Cause.** A restored site skips epochs, so its commits lie above the promotion's fork. The fork record exported them with that fork, although they had not
seen the kept commits between the restore point and the fork. The rollback (H4) found the common timestamp afterwards, and gave it only to the commits that it removed itself.

**Fix.** A rollback marks the shard's earlier lost batches with its common timestamp, and their entries take it as their fork. So do the entries of a lost merge.
The primary merges a standby shard's batches only after it has proven that shard's history, so the rollback comes first. That also covers the export of a stale base.
Tombstones begin at the promotion's fork, so an absent key of such an entry needs a review.

| Option | Why not |
|---|---|
| Use `follows_lost_history` | It is false if the standby is promoted before the sites meet. |
| Compare the sites' continuations | A memory snapshot or an unnoticed revert starts none. Only the shards' histories show those. |
| Lower the batch's `fork_timestamp` | It decides which commits are live, and is part of an undecided prepare's entry ID, so shards with different common timestamps would split an entry. |
| Store the fork 0 | It marks a restored row, which a lost merge drops and which sorts before all others. The row keeps the timeline's fork in `original_fork_timestamp` for its order. |

**Other paths, by reading.** A second majority's export already takes the common timestamp of the two histories. `node recover` and `site detach` fork the history that they keep.

**A deposed leader.** The collector takes a standby shard's leader from that site's heartbeat, which can still name a paused one after its successor's rollback and proof.
That leader served its unmarked batches when it resumed. A standby leader now confirms its leadership before it answers each fetch.

**Tests.** The scenario `apply-all-overwrites-after-lost-history`, the simulator's check "P8 fork" in `TestLostHistory`, `TestRollbackMarksCheckpointedBatchesOfEarlierFork`,
`TestStandbysLostBatchesAreMergedOnlyAfterItsHistoryIsProven`, `TestDeposedStandbyLeaderServesNoLostBatch`, `TestCommonTimestampLowersOnlyForkOfEntry` and `TestLostMergeTakesCommonTimestamp`.
