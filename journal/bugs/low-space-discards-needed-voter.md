# Low disk space and a restart cost a shard the voter that it needed for a majority

**Found by** the simulator: `TestRevertedDisks`, seed 220515 at 6fc44e80. The primary committed nothing after all faults were healed. No commit was lost.

**Cause.** Two of three disks were reverted, and both replicas waited for a row diff. One had low disk space, so it discarded its log, and then crashed
before the diff was installed. It restarted under a new replica ID. The other suspect replica needs a report from every voter, so the intact one was never elected again.

**Fix.** A voter discards its log only if the leader has applied an entry of its current term, which shows that the other voters have formed a majority.
`LogTruncated` already has both terms. Until then the log stays pinned, as that of a stale replica does.

**Options not taken.** Exempting only suspect replicas misses a voter that merely lags beside one reverted disk.
Keeping the vote across a restart with a discarded log would remove the cause entirely, but a replica cannot yet open with a gap between its base and its log.

**What remains.** Once the log is discarded, a restart still counts as the loss of that replica's disk. If a second voter's disk is lost or reverted before the repair, the shard has lost its majority.

**Test.** `TestVoterKeepsItsLogAtLowSpaceUntilLeaderCommitsWithoutIt` fails without the fix. The seed passes, but its schedule changes after the discard.
