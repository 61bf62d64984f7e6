# The promotion of a standby that had just lost a disk failed after 30 s instead of being refused

**Found by** the acceptance test's fault `failover-damaged-standby`, in 3 to 4 of 6 seeds.

**Symptom.** While the link was cut, a node of a standby with one replica restarted with an empty disk or a damaged log. `promote --force` fenced the standby, which served nothing
for 30 s, and then failed. After an `init` of that disk, the refusal said that the shards were catching up from their outage logs, which they never did.

An independent tester (a model), on the operator's tools, found another symptom: for about 2 s after such a restart, `status --check` passed and showed the emptied node as the shard's leader.

**Cause.** A shard's report named its leader for 2 s unless that node was dead. A quick restart made the node alive again, so the former process's report vouched for a shard that was gone.
The refusal took every shard with a leader for one that reads its outage log.

**Fix.** A report from before the first heartbeat of a node's new process names no leader. The refusal names the lost rows unless every logged shard reads its log.

**Cost.** After a quick restart, a shard counts as leaderless until its next report. A disk that fails after the promotion has begun still takes the 30 s.

**Tests.** The scenario `damaged-standby-promotion-times-out`, `TestReportOfFormerProcessNamesNoShardLeader` with a mutant, and `TestRefusalNamesLostRowsOfShardThatReadsNoOutageLog`.
