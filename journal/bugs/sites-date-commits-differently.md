# The sites gave one commit different times, so adjacent `watch` windows skipped or repeated commits

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** After a link outage, 23 of 60 commits had two times.

**Cause.** A late change batch had one time for up to 100 ms of commits.

**Fix.** A batch carries the times of all close records that it covers, up to 1,024.

**Cost.** Two added fields, which earlier releases ignore. They are empty unless a batch covers several close records.

**Tests.** `changestream`: `TestLateBatchHasEveryWallTime`. `shardstate`: `TestStandbyKeepsTheWallTimesWithinABatch`. The scenario `adjacent-windows-skip-commits`.
