# A late finalization left a shard without a formation

**Found by** an independent tester (a model), on upgrades, as a hole in [the recorded formations](evacuated-replica-outlives-its-successor.md).

**How it showed.** 4ec7aff2 had evacuated node 7 to node 4, which was down at the finalization. Node 7 returned, and its obsolete replica supplied the evacuation of node 4.
Node 4 then returned with the higher term, and ordered the deletion of the only current replica. With the primary lost, `promote --force` refused for good.

**Cause.** The formations of version 4 were recorded for all shards at once or never. An evacuated leader stopped reporting, but still moved its group to the placement, and the result passed for the shard.

**Fix.** While a shard without a formation moves, a leader that was evacuated deletes its replica and changes no membership. The shard is then re-formed with a record.
The control leader records each missing formation by itself, as soon as the shard's only possible host leads it.

The obsolete replica is not deleted while the shard stays in place. After a restore of disks from different times, it can be the last copy.

**Cost.** After any evacuation or removal of a dead node, the state of a standby with one replica has a formation for every shard.

**Test.** `TestReplicaEvacuatedAtVersion4SuppliesNoMove` and `TestLeaderlessShardGetsItsFormationLater`.
