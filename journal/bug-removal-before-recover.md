# `node remove` gave up a standby's last copy while the primary's shard had no majority

**Found by** an independent tester (a model), on the fixes of `node remove`.

**Symptom.** Some shards of a primary of five nodes had lost their majority, and a standby node was down with an intact disk. Its removal needed no `--force`.
After `node recover`, only 49 of 60 acknowledged rows were live or had an entry. If a shard had lost all primary replicas, the standby could no longer be promoted.

**Cause.** The command took any reply with the role `PRIMARY` for a source of the refill. The checks for lost commits apply only after a fork.

**Fix.** Without `--force`, the command needs an available primary that is not fenced and has no diverged shard. It checks before it lifts the lag limit, and again after its wait for restarting nodes.

**Cost.** The removal is refused after 5 s even if the primary's leaderless shards are not those of the dead node. A refusal at the second check comes after the suspension.
A primary that fails after the removal was accepted still loses the commits of the removed disk.

**Tests.** `removal-before-recover`, also with `DESTROYED=1`.
