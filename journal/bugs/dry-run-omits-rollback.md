# The dry run of `node recover` omitted the shards and their rollback

**Found by** an independent tester (a model), on the fixes of `node recover`.

**Symptom.** Node 1 was lost, and the other two started from copies of their disks. `node recover --lost 1 --dry-run` named only the control group, but `--force` re-formed every shard and took all back to a cut.
Beside a silent standby, the command refused only after it had re-formed the groups.

**Cause.** Without a control leader, `planRecovery` counted only the lost nodes against a shard's majority. The replicas' surveys do not count a suspect voter either.

**Fix.** The plan also counts the nodes that announce a restored or empty disk. The checks of the standby and of the cut follow from the plan.

**Limit.** A node that still waits for its observers has no heartbeats, so its dry run knows only its own disk. `--force` ends that wait before it plans.

**Test.** `TestRecoveryPlanCountsUncheckedDisksAgainstMajority`.
