# One restarted node took a leadership back, and kept an outage log from starting

**Found by** a developer (a model), in the simulator, by delaying the first batch of an outage log for 6 s. A lag limit of 2 minutes does that too.

**Symptom.** A standby node died, and one node of the primary restarted. Writes were refused until the standby node returned, although both other nodes could have started its logs.

**Cause.** The restarted node was offered its leaderships again. It starts no log before its challenge is answered (O3), and that needs the log.

**Fix.** Beside a standby with outage logs and under an enforced limit, an unchecked process declines those offers. O3 is unchanged, and the leader that stays is one that could already start the log.
The node declines only after it has followed a leader that the other voters elected, and while no voter is silent. Otherwise its reverted disk could have elected a leader that lacks a shipped commit.

**Rejected.** An unchecked leader could hand the shard over when it refuses a log. Its own election may have truncated such a commit, which only the dead node would reveal.

**Cost.** A restarted node gets its leaderships back only after the challenge, and so not while the link is down and the limit is enforced. It still stalls the writes if it wins an election, or has voted in each since its start.

**Open: a clean restart.** An independent tester (a model), on outages, showed that the fix covers only a crash. A draining leader votes for its successor, so it declines nothing after its restart.
That vote cannot simply be ignored. The disk does not say whether a checked process cast it, or an unchecked one on a reverted disk, and the latter may have elected a leader that lacks a shipped commit.
A remedy would store that with the vote, or have the leader report that the other voters alone were its majority. Both change a format, and no code was written for either.

**Tests.** `TestUncheckedNodeLeavesOutageLogToItsLeader`. The clean restart is an expected failure in `TestWritesOutlastStoppedStandbyNodeAtPrimaryRestart`.
