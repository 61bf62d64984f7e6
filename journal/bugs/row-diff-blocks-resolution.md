# Commits stay in doubt while a shard's majority waits for a large row diff

**Open. Found by** an independent tester (a model), on commits.

**Symptom.** One replica of three returns from behind the retained log, and another dies. Interrupted commits stay undecided until the first has installed its row diff, which can take over 5 s for millions of rows.

**Cause.** A decision needs a majority's logs, and a replica acknowledges no entry until its tables continue its log.

**Attempt.** A diff takes time in proportion to the rows, so no faster transfer meets a fixed bound. The replica has to take the leader's log position first, and acknowledge entries without rows.
A prototype did that whenever another voter was dead. It recorded the position, reset its log to it, applied nothing, handed over any leadership, and fetched the diff meanwhile. On the shard tests' cluster, with diffs blocked:

| Run | Today | Prototype |
|---|---|---|
| A commit before the diff has arrived | No answer | Commits, and the replica is repaired later. |
| That, then the replica restarts, the leader loses its disk, and the third replica returns | No answer | The commit survives. |
| Both other disks are lost, and the shard is recovered from this replica | It has the ten commits that were only in its log. | The shard never serves. The reset has deleted those commits. |

**Why it is open.** The prototype ends a stall by losing commits that survive today. A checkpoint before the reset cannot save them in time, because it waits for the snapshot lifetime of 5 s and for the standby.
So the replica would need two logs for one group: its old entries for a recovery, and the new ones for the majority. Quorum recovery, the check of restored disks and `site detach` would each have to choose between them.
That is not impossible, but it was not built. The stall needs two faults and ends by itself, and a larger `log_retention` avoids the diff.

**Test.** The scenario `row-diff-blocks-resolution`, an expected failure.
