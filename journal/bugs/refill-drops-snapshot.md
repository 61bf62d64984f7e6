# A refill of the standby ended its open snapshots

**Found by** an independent tester (a model), on storage.

**Symptom.** A snapshot that was opened on the standby during an outage of the link expired when the standby had caught up.

**Cause.** A snapshot reaches the disk when a checkpoint stops at its timestamp. No checkpoint gets there while the cut stands still or a row diff runs, so the snapshot needed the commits in memory. Installing the diff closes the store, and the log that could replay them no longer applies.

**Fix.** Before any row diff is installed, the replica writes those commits as tables that only the snapshot's pin file lists, on top of the tables that the snapshot reads. The file has its existing format.

**Rejected.** A checkpoint just before the installation would change the rows that the diff was computed against. Keeping the store open would hold the memory, and lose the snapshot at the next restart.

**Cost.** The installation first writes the delta once for each such snapshot.

**A crash before that write** still lost the snapshot. The replay reached the refill record before the replica knew the cut, and dropped the batches that lead to the snapshot.
The stale state now keeps them until the installation, and applies them as far as a snapshot needs.

**Tests.** `TestStandbySnapshotSurvivesCrashBeforeInstallation` and `TestStandbySnapshotAboveCheckpointSurvivesRefill` in `shard`, `TestPinWithChangesSurvivesCrashAndLeavesBaseUnchanged` in `diskbase`, and the scenario `refill-drops-snapshot`.
