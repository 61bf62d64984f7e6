# A restore that was resumed from a second backup of the deployment succeeded with missing rows

**Found by** an independent tester (a model), on the feed and backups.

**Symptom.** Exit code 0, with 50,001 of 60,001 rows and a balance of 1000 in place of 1200.

**Cause.** The job named its backup by deployment, timestamp and the base's sequence number, which is the same for the first base of every backup. Its cursors count segments and records, and were applied to other segments.

**Fix.** The job's description has a hash of the base's manifest and of the end of the segment that holds the restored timestamp. The manifest alone would not tell two copies of one backup apart that have continued separately.

**Cost.** An interrupted restore of a continuous backup that 148423d started has no such hash, so only that binary resumes it.

**Tests.** Scenario `restore-resumed-from-other-backup`.
