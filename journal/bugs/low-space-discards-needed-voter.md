# Low disk space and a restart cost a shard the voter that it needed for a majority

**Found by** the simulator: `TestRevertedDisks`, seed 220515 at 6fc44e80. The primary committed nothing after all faults were healed. No commit was lost.

**Cause.** Two of three disks were reverted, and both replicas waited for a row diff. One had low disk space, so it discarded its log, and then crashed
before the diff was installed. It restarted under a new replica ID. The other suspect replica needs a report from every voter, so the intact one was never elected again.

**Fix.** A voter discards its log only if the leader has applied an entry of its current term, which shows that the other voters have formed a majority.
`LogTruncated` already has both terms. Until then the log stays pinned, as that of a stale replica does.

**Options not taken.** Exempting only suspect replicas misses a voter that merely lags beside one reverted disk.

**Test.** `TestVoterKeepsItsLogAtLowSpaceUntilLeaderCommitsWithoutIt` fails without the fix. The seed passes, but its schedule changes after the discard.

## A restart after the discard still cost the vote

**Symptom.** The replica came back as a learner. If a second voter then lost its disk before the repair, the shard had no majority.

**Fix.** At the discard, a majority without this voter has committed a later entry, so no commit depends on its copies. From version 5, it records its last entry in the log's metadata.
If a restart finds the gap and no later entry, the replica keeps its ID and starts from its base, like any lagging voter. Two rules make that safe:

- It neither votes for nor campaigns with a log that ends before the recorded entry. The dropped entries may have changed the membership, and an earlier one may have a majority that lacks them.
- It raises its term. The leader then forgets what it had acknowledged, and does not take its disk for a reverted one.

**Cost.** One election per such shard, at the restart.

**Limits.** The replica still returns as a learner before the finalization, on a suspect disk, or if it crashes before the record is durable. So does one that another leader has meanwhile brought further from its log, until its next checkpoint.

These fixes were not taken:

| Option | Why not |
|---|---|
| A voter never discards its log | It pins the log of all shards, so one lagging replica would fill the disk and stop its node. |
| It copies its entries to the end of the shared log | That needs space for about four times the entries of all lagging shards, when under 1 GiB is free. The discard would remain for heavy loads. |
| It restarts at its base under its old ID, without a record | It forgets entries that its leader counts as acknowledged. It is then suspect, and waits for the lost voter. |
| It keeps its ID and log, and fetches a row diff before it opens its Raft replica | The importer needs an open replica for its source and its divergence check, and quorum recovery would wait for its answer. |

**Tests.** `TestVoterWithDiscardedLogKeepsMajorityAfterRestart`, the simulator's `TestDiskLossBesideDiscardedLog`, and `multiraft/discardedlog_test.go`.
