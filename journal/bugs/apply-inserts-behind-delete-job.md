# `reconcile apply` inserted lost rows behind a running delete job

**Found by** an independent tester (a model), on the fix that records deleted ranges.

**Symptom.** `apply --all --include-inserts` ran beside `delete --prefix`. Both succeeded, and 40 to 70 lost rows stayed live under the deleted prefixes.

**Cause.** The job wrote a shard's range tombstone with its first deletion, after its first scan. An apply in between saw no tombstone, and the job never scanned that page again.

**Fix.** The job commits its position on each shard before it scans there.

**Cost.** One more commit per shard and run.

**Test.** `bulk`: `TestDeleteJobRecordsItsRangeBeforeItsFirstScan`.
