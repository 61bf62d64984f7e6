# `delete --prefix` succeeded and deleted nothing, if an earlier one had been interrupted

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** Exit code 0 and `deleted 0 rows`, with 1,000 rows left that were committed before the command began.

**Cause.** The job never expires, and each shard continued after the old run's last key.

**Fix.** Every run scans the whole prefix. The cursors only show whether a failover has lost a deletion. An existing test required the old behavior, and now requires that both rows are deleted.

**Cost.** A resumed run scans the part that it had deleted.

**Later change.** A resumed run now [keeps and counts](resumed-job-reverts-later-writes.md) the rows that were written after the job's start. It exits with an error then, so this symptom does not return.

**Tests.** `e2e`: `TestResumedPrefixDeletionCountsLaterRowsBehindItsPosition`.
