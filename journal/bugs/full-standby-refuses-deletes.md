# Deletes could not free a full standby disk

**Found by** an independent tester (a model), on limits.

**Symptom.** A standby node fell below `min_free_disk`. Deletes were refused for its lag, and after `standby suspend` it never applied them.

**Cause.** The node closed its window, whatever the batches held.

**Fix.** The stream is ordered, so the node must take the writes before the deletes. From deployment version 5 it does so until half of `min_free_disk` is left, and its acknowledgments make the primary refuse all other writes to its shards.

**Limit.** Under a lifted limit the primary refuses nothing for the standby. If other writes then take that half, the node needs more space.

**Tests.** `TestStandbyWithoutSpaceGetsOnlyDeletes`, and the scenario `full-standby-refuses-deletes`.
