# A fast clock on the backup's machine limited a base to 1 MiB/s per shard

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** With a clock 6 s fast, a base of 44 MB took 45 s instead of 3 s.

**Cause.** The feed's lag was the local time minus the primary's.

**Fix.** The lag is also measured against the primary's last reported time plus the elapsed time, and the lower value counts.

**Cost.** One short feed from the primary at the start, which waits for at most 2 s.

**Tests.** `continuous`: `TestOneWrongClockCausesNeitherLagNorAJump`.
