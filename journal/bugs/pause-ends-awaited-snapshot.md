# A pause of a leaving node ended the snapshot that its `node remove` waited for

**Found by** an independent tester (a model), on the fixes to status and snapshots.

**Symptom.** After a pause of 1 s, `node remove` printed `Done`, and reads failed with `snapshot expired`.

**Cause.** A silent leaving node counted as holding no snapshot, although its disk had not been given up.

**Fix.** A silent node counts with its last report. Without one, it may have any shard of the snapshots that other members report. Only a `node remove` that finds it down gives up its snapshots, as for its replicas.

**Cost.** If the holder of a last copy fails for good during its removal, the operator may have to repeat the command. The status says so.

**Tests.** `sim`: `TestAwaitedSnapshotSurvivesRestartsOfItsHolders`. `control`: `TestRemovalWaitsForSilentHolderOfSnapshot`.
