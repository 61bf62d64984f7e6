# A shard that moves back to its evacuated node deletes a pinned snapshot

**Open** for a second evacuation and an operator's move. The automatic rebalancing is fixed.

**Found by** an independent tester (a model), on snapshots. 4ec7aff2 has it too.

**Symptom.** A node of a one-replica standby returned with its disk after an evacuation, and [served an open snapshot](returned-node-deletes-snapshot.md). The site gave it shards again after `rereplication_delay`, or a minute if that is less.
Reads of the snapshot then got `SNAPSHOT_EXPIRED` for good, in 3 of 3 runs with 24 shards. `site set-replicas 3` has the same effect.

**Cause.** A replica that is placed on the node again reuses the retired base. If that has a checkpoint, its log position is from the superseded formation, so the leader orders a rebuild, which destroys the base with its pins.
The scenario `evacuated-node-drops-snapshot` misses that: its bases have no checkpoint, and the rebalancing selects other shards.

**Partial fix.** In a one-replica site, a node without shards reports its snapshots in its heartbeats. The rebalancing waits while such a node has any.

**Cost.** The other nodes keep the extra shards until those snapshots are released or expire, which a client's renewals can postpone without a limit. A node or control leader of an earlier release does not wait.

**Rejected on paper.**

- Keeping the replica retired until its snapshots end would stall the move, and so a second evacuation, for as long as a client renews one.
- Setting the base aside needs two bases of one shard on a node. The storage engine and the stored pins name a base by its shard alone, so that changes the format on disk.

**Tests.** `control`: `TestEmptyNodeGetsNoShardWhileItHoldsSnapshot`, with a mutant. `shard`: the expected failure `TestSnapshotSurvivesMoveBackToEvacuatedNode`.
