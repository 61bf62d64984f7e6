# The abort records of four callers stopped every write

**Found by** an independent tester (a model), on the [limit of abort records](abort-records-stop-all-writes.md).

**How it showed.** Four tokens sent 25,000 `Resolve` calls for range deletes on 64 shards, and another team could not write for 20 s.

**Cause.** Each caller had a fixed limit, and nothing bounded their sum.

**Fix.** A caller gets half of what the others have left of twice that limit. The buckets decay exponentially, so one more bucket holds their sum.
With a constant leak, many callers' own buckets would be empty while the total is full, and a quiet caller would be refused like them.

**Cost.** Each of n callers that resolve at once gets 2/(n+1) of the limit. A bucket that is left alone keeps 37% after 30 s.

**Test.** `TestAbortRecordsOfManyCallersLeaveRoomForAnother`.
