# A replica that had moved away kept its commit archive while it held a pinned snapshot

**Found** by an independent tester (a model), on the commit archive and the wait for replicas.

**Symptom.** By the code, the segments stayed on the former node until the snapshot's release, and no gauge counted them.

**Cause.** Only running replicas shrank their archives.

**Fix.** A retired replica retains no commits, and deletes its archive at once. The shard's current replicas have their own.

**Cost.** None.

**Test.** `shard`: `TestMovedReplicaWithSnapshotDeletesItsArchive`.
