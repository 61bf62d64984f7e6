# The migration from deployment version 1 doubled the disk space of small shards

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After `upgrade finalize`, a node with 64 shards and 300 MB of rows needed twice that space, not a fifth more.

**Cause.** A replica's view keeps the old tables until its next checkpoint, and each base could be four steps ahead of its view. A step is at least 64 MiB, so a small base was copied whole, and all bases of a node did that at once.

**Fix.** A base reserves its worst case from a budget of the node before its first step, and returns it when its old tables are deleted or it closes. The budget is a sixth of the original tables, and at least 32 MiB. One base may always migrate.

**Rejected.** Switching open views to the migrated tables would free the space sooner, but lookups read a view's tables without a lock.

**Cost.** Replicas below about 4 GB migrate in turns, each of which ends with a checkpoint, up to a minute later on an idle shard. The one base that may always migrate can take 320 MiB, which exceeds a fifth on a node with less than 1.6 GB in few shards. The documentation now says so.

**Tests.** `TestMigrationOfSmallBasesDoesNotDoubleTheDiskSpace` in `diskbase`, and the scenario `migration-doubles-disk-space`.
