# One damaged file of the newest base blocked other states, and pruning deleted the only intact base

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** After one changed byte, nothing was restorable. Without the newest base's first segment, every restore failed and the backup exited.

**Cause.** Pruning compared only file sizes, a state came only from its newest base, and the catalog listed only that base's segments.

**Fix.** Pruning reads a base in full before it deletes an older one. `restore` and `undo` fall back to an older base of the same run of segments. The catalog lists the whole log if that ends before the newest base.

**Cost.** Each base is read back once. A restore reads its base twice if an older one could replace it. `--part` checks only sizes, because each part would otherwise read every shard.

**Tests.** `backup`: `TestPruneReadsTheBaseThatItReliesOn`, `TestOlderBaseReplacesADamagedOne`, `TestNewestBaseWithoutItsLogAffectsOnlyItsStates`. `continuous`: `TestBackupRecoversFromDamagedFiles`.
