# A continuous backup that started before its volume was mounted deleted every base

**Found by** an independent tester (a model), on the use of libraries.

**Symptom.** With the volume mounted 1 s after the start, nothing was restorable. With 10 s, the backup ran without errors and its commits were not restorable.

**Cause.** The process began a new archive at segment 1, a number that the retention had freed. `Prune` then deleted every base that the process had not listed at its start.

**Fix.** A writer checks the digest of its previous segment before and after each append, and exits if the log has other segments instead. `Prune` deletes only what is older than a base that it has just checked and that covers the start of the retention, and bases with an `unfinished` marker and no manifest.

**Cost.** Three small reads per segment, and the marker. An incomplete base that 148423d left stays until the retention passes it.

**Tests.** `continuous`: `TestBackupThatStartsBeforeItsVolumeIsMountedExits`. `backup`: `TestPruneKeepsBasesThatItHasNotSeen`, `TestPruneReliesOnlyOnAnIntactBase`.
