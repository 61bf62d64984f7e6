# An evacuated standby node deleted a pinned snapshot when it returned

**Found by** an independent tester (a model), on recorded histories. It was a regression since 4ec7aff2.

**Symptom.** A node of a one-replica standby returned with its disk after an evacuation. In about one run of three it deleted its replicas, and reads of an open snapshot got `SNAPSHOT_EXPIRED`.

**Cause.** The recorded formation removes such a replica as soon as the node has the site's state, which can precede the cut. The replayed batches were then still in the backlog,
so the replica held no snapshot, and was deleted instead of retired.

**Fix.** Before that decision, a removed replica applies its backlog up to the pins that it has restored from disk. It waits for nothing, so it stops as early as before.

**Failed attempts.** Synchronizing the pins before the decision is not enough, because the backlog is unapplied. Applying the backlog alone lost a snapshot at the log's last entry,
as after a link cut: the commit index is logged lazily, and a superseded replica holds no election. A sole voter therefore applies its durable entries first.

**Cost.** The worker's loop applies that part of the backlog in one step.

**Not changed.** A removed replica whose shard is still placed on its node is [deleted with its snapshots](move-back-deletes-snapshot.md), because its successor cannot start from a diverged base.

**Tests.** `shard`: `TestSupersededReplicaKeepsSnapshotBeforeItKnowsCut`. The scenario `evacuated-node-drops-snapshot`.
