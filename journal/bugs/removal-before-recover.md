# `node remove` gave up a standby's last copy while the primary's shard had no majority

**Found by** an independent tester (a model), on the fixes of `node remove`.

**Symptom.** Some shards of a primary of five nodes had lost their majority, and a standby node was down with an intact disk. Its removal needed no `--force`.
After `node recover`, only 49 of 60 acknowledged rows were live or had an entry. If a shard had lost all primary replicas, the standby could no longer be promoted.

**Cause.** The command took any reply with the role `PRIMARY` for a source of the refill, and the control leader did not consider the primary at all. The checks for lost commits apply only after a fork.

**Fix.** Without `--force`, the command needs an available primary that is not fenced and has no diverged shard. It checks before it lifts the lag limit, and again after its wait for restarting nodes.
For API callers, the standby's control leader applies the same rule to the primary's cross-site heartbeat, which now counts leaderless and restored shards.

**Cost.** The removal is refused after 5 s even if the primary's leaderless shards are not those of the dead node. A refusal at the second check comes after the suspension.
A primary that fails after the removal was accepted still loses the commits of the removed disk.

**Tests.** `removal-before-recover`, also with `DESTROYED=1`, `TestRemovalKeepsLastCopyUnlessPrimaryCanRefill` and `TestPrimaryReportsLeaderlessShardsToStandby`.
Two tests of the control agent expected a removal without any primary, and now receive its heartbeats.
