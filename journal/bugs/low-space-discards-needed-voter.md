# Low disk space and a restart cost a shard the voter that it needed for a majority

**Found by** the simulator: `TestRevertedDisks`, seed 220515 at 6fc44e80. The primary committed nothing after all faults were healed. No commit was lost.

**Cause.** Two of three disks were reverted, and both replicas waited for a row diff. One had low disk space, so it discarded its log, and then crashed
before the diff was installed. It restarted under a new replica ID. The other suspect replica needs a report from every voter, so the intact one was never elected again.

**Fix.** A voter discards its log only if the leader has applied an entry of its current term, which shows that the other voters have formed a majority.
`LogTruncated` already has both terms. Until then the log stays pinned, as that of a stale replica does.

**Options not taken.** Exempting only suspect replicas misses a voter that merely lags beside one reverted disk.
Keeping the vote across a restart with a discarded log would remove the cause entirely, but a replica cannot yet open with a gap between its base and its log.

**What remains.** Once the log is discarded, a restart still counts as the loss of that replica's disk. If a second voter's disk is lost or reverted before the repair, the shard has lost its majority.
`TestVoterWithDiscardedLogKeepsMajorityAfterRestart` shows that as an expected failure. These fixes were examined in the code, but not built:

| Option | Why not |
|---|---|
| A voter never discards its log | It pins the log of all shards, so one lagging replica would fill the disk and stop its node. |
| It copies its entries to the end of the shared log | That needs space for about four times the entries of all lagging shards, when under 1 GiB is free. The discard would remain for heavy loads. |
| It restarts at its base under its old ID | It forgets entries that its leader counts as acknowledged. It is then suspect, and waits for the lost voter. |
| It keeps its ID and log, and fetches a row diff before it opens its Raft replica | The most promising, because Raft sees only a longer outage. The importer needs an open replica for its source and its divergence check, and quorum recovery would wait for its answer. |

**Test.** `TestVoterKeepsItsLogAtLowSpaceUntilLeaderCommitsWithoutIt` fails without the fix. The seed passes, but its schedule changes after the discard.
