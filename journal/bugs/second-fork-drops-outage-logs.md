# A replica that returns during a second fork skips its outage logs

**Found by** an independent tester (a model), on the standby's stalls. No release has the bug, which came with [O6](recover-beside-dead-standby-node.md).

**Symptom.** A node of a one-copy standby was dead during two recoveries of the primary, and outage logs confirmed 30 commits between them. The primary was lost, and the node returned.
`promote` was refused. After `site detach` none of those commits was live, and 11 had no entry. A switchover as the first fork had the same effect.

**Cause.** The second recovery had fenced the standby. The replica read the logs of its own timeline, and then applied the site's newest Mode, which forked and fenced it in one step.
A fenced replica reads no log. The site took its report for the end of the drain, followed the second timeline, and dropped the unread logs.

**Fix.** A replica that forks or re-forms in a fenced standby with logs of its shard first applies the preceding Mode, and reads them (O7).
The same mistake affected a replica that died while it was fenced, such as for a switchover that then failed. It now leaves that fence before it takes a later Mode.
A promotion does not start beside outage logs, and the fence of a takeover goes through the same rule.

**Cost.** One more record in such a replica's log. No format changes.

The standby still [waited for that node](second-fork-stops-writes.md) at the second fork.

**Tests.** `TestReplicaReadsOutageLogsDuringSecondFence`, `TestReplicaReadsOutageLogsBetweenTwoRecoveries`, `TestReplicaReadsOutageLogsBetweenSwitchoverAndRecovery` and `TestFencedReplicaReadsLaterOutageLogs`. No test re-forms a shard during the fence.
