# A single site stayed unavailable after a given-up disk returned beside a wiped node

**Found by** the simulator, in 3 of 60 seeds.

**Cause.** H10 counted by placement, so it took the two disks for an unchecked majority of a shard, although `node recover` had removed both voters. The wiped node inherited the mark, and peers could check neither.
If other shards had trusted majorities, the site counted as partly restored, and no waiver was allowed. Two given-up disks had the same effect.

**Fix.** A restored replica is **unresumed** until it passes its startup check as a voter, or recovers its group's quorum. The log records that per shard, and heartbeats announce it (version 4).

- A restored majority is stored, and inherited, only once one of its marked replicas has resumed. The site refuses clients from the first heartbeat on, as before.
- A given-up node exchanges its mark for that of an empty disk once no replica is suspect, and peers have checked every shard in which it has resumed.

**Safety.** A restored disk loses commits by joining a quorum without what it had acknowledged.

1. Before its startup check has passed, a replica neither votes nor acknowledges. A suspect one passes only with reports from all voters of the newest membership that any of them knows.
2. If that membership or a reporting leader has it as a voter, it logs that it has resumed before its first vote, and every rule is as before. A node that stays in `given_up_nodes` after it has become a voter again therefore gains nothing.
3. Otherwise it is deleted, or returns as a learner, which the leader verifies and promotes only once it has caught up. For that shard, the node has done nothing that an empty disk could not have done.
4. It then has the mark of an empty disk, and inherits the restored mark if another restored replica of the shard resumes. If it has seen that already, it keeps its mark.
5. A node that has heard only of unresumed replicas stores nothing, as if those heartbeats had been lost. The earlier rule had to tolerate that too.

Earlier releases resume a replica without a record, so a node drops the records while its state is below version 4.

| Rejected option | Objection |
|---|---|
| Exempt `given_up_nodes` | A node stays in that list after it has become a voter again, and remains a voter of the shards that were not re-formed. |
| Count the voters in the leaders' reports | They name nodes. The returned node soon is a voter again, so the result would depend on which report a node sees. |
| Shrink the placement in `node recover`, and grow it by moves | It changes re-replication, status and the plan of a second recovery. |
| Let the wiped node revoke an inherited mark | Other empty disks may have inherited it meanwhile. |

**Wrong guess.** I expected a removed replica to be deleted, so that a new replica ID would be the proof. It rejoins under its old ID unless it has diverged.

**Limit.** A copy from before the finalization of version 4, or from before the shard moved to its node, has no record and counts as resumed.

**Tests.** `TestSiteServesAfterGivenUpDiskReturnsBesideWipedNode`, `TestRestoredMajorityOfFormerlyGivenUpNodesRefusesClients` with a mutant, and `TestQuorumRecoveryResumesRestoredReplica`.
A temporary variant of `TestRecoveryKeepsTransactionsWhole` that returns the given-up disks under load stayed unavailable in 59 of 300 seeds before the fix, and in none after it.
It is not in the suite: returned disks export undecided prepares, which P8 allows, and the checker expects only from destroyed shards and survivors.
A second variant, in a single site, confirmed that. 15 of 600 seeds had 17 entries that `checkUnknownOutcome` refuses, and none did with empty disks in place of the returned ones.
Each entry had an uncertain part of shard 0, whose prepare a given-up node had received. None was complete or live, and every other check passed.
