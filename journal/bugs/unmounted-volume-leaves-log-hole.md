# After its volume was unmounted for 5 s, a continuous backup reported times as restorable that were not

**Found by** an independent tester (a model), on the use of libraries.

**Symptom.** `restore --list` and the metrics were current, but `restore` failed with a missing segment until the next base.

**Cause.** Segments went to the directory below the mount point, and nothing checked that the sequence numbers were consecutive.

**Fix.** A segment is appended only beside its predecessor, so the writer retries until the volume is back. A missing segment ends its period in `--list`, makes `restore` ask for `--to`, and makes a starting backup take a base. The catalog sorts its listings, and reads a segment before it calls it missing.

**Cost.** `--list` and `--to` list the whole log, about 200 requests for a week.

**Tests.** `continuous`: `TestBackupWaitsWhileItsVolumeIsNotMounted`, `TestBackupRecoversFromDamagedFiles`. `backup`: `TestMissingSegmentEndsItsWindow`. `changelog`: `TestRunsDoNotDependOnTheOrderOrCompletenessOfAListing`.
