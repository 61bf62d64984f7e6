# A restart just after a move ended a pinned snapshot

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** A shard of a one-replica standby moved away while a snapshot was open. Its former node restarted within about 5 s, and reads got `SNAPSHOT_EXPIRED`, although no disk was lost.

**Cause.** A retired replica deleted its log at once, and checkpointed up to its snapshots only after `SnapshotLifetime`. Until then their rows were only in memory.

**Fix.** The replica stops, writes each such snapshot to its base as a row diff's installation does, and only then deletes its log. It then frees its delta, and no longer checkpoints up to snapshots.
Keeping the log until the checkpoint was rejected on paper: a stalled cut would have delayed the deletion without bound.

**Cost.** The delta is written once for each snapshot that no checkpoint has reached. Gateways repeat the reads of those snapshots meanwhile.
A base whose format cannot store snapshots keeps their commits in memory until the release.

**Tests.** `shard`: `TestSnapshotSurvivesCrashAfterDeletionOfMovedLog`, `TestRetiredReplicaRetainsNoRowsInMemory`. The scenario `evacuated-node-drops-snapshot`.
