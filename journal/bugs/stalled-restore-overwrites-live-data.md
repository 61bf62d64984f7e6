# A paused `restore` overwrote acknowledged commits after a repeated `restore` had finished

**Found by** an independent tester (a model), on the feed and backups.

**Symptom.** The first process stalled before its first commit. The repeated command succeeded, applications wrote, and the first process then put the backup's values back: a balance went from 150 to 100.

**Cause.** A cursor's first commit required only that the cursor was absent, which is true again once `Job.Finish` has deleted it.

**Fix.** Every transaction of a job requires the version of the job's header, which identifies one instance of the job. An ID per process would have broken `--part`, whose processes share a job.
The rows of the reconciliation log go through the Admin service, whose request now carries the same condition.
Cursors are compared by version too, because a resumed run now rewrites a position unchanged.

**Cost.** Each batch is a cross-shard commit, with a shared lock on the header. No format changes.

**Tests.** `job`: `TestRunWritesNothingOnceItsJobHasEnded`. `reconcile`: `TestRestoreOfAnEndedJobWritesNothing`.
