# A failover at the start of a restore left rows without a job, so the restore could not be resumed

**Found by** an independent tester (a model), on the feed and backups.

**Symptom.** A promotion lost the job's header. The running process loaded rows into the new primary, and the repeated command answered that the deployment was not empty.

**Cause.** As for the [stalled restore](stalled-restore-overwrites-live-data.md), no commit required the header.

**Fix.** The same: the process fails before its first write, and the repeated command starts a new job.

**Cost.** None beyond that fix.

**Tests.** `job`: `TestRunWritesNothingOnceItsJobHasEnded`.
