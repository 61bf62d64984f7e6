# One caller's abort records stopped every write

**Found by** an independent tester (a model), on access control.

**How it showed.** A token with a limit of 64 KiB/s sent 90,000 `Resolve` calls for range deletes, or kept sending commits with IDs that were throttled. The site then refused every team's writes, and nodes of 512 MiB reached 785 MiB.

**Cause.** Each of those leaves an abort record on all participants for 30 s. Nobody was charged for them, and a shard whose outcomes fill their budget refuses all commits.

**Fix.** A gateway has a leaky bucket per caller. Every resolution that a client causes takes one unit per participant before its queries are sent: a `Resolve`, that of a failed repeatable commit, and that of a commit with an expired ID.
The limit follows from a worker's memory and the number of gateways, and from the caller's byte rate. Resolutions that shards request for in-doubt transactions bypass it.

- A resolution that does not abort is refunded. Otherwise clients that wait for an unavailable shard would use up the limit that they need once it is back.
- Commits may use half of the limit, so that a caller's retries leave room for its `Resolve`.
- The bucket is separate from the byte debt. That can reach 64 MiB, and would delay a `Resolve` until the outcome is forgotten.

**Cost.** Beyond the limit, a refused repeatable commit gets `OUTCOME_UNKNOWN`, because no abort may be reported without its record. The commit path has one more pointer per transaction and one nil check, and its speed was not measured.
Commits that reach their shards are still bounded only by the byte rate and overload control.

**Test.** `TestResolveIsChargedToItsCaller`, `TestAbortRecordLimitCountsOnlyRecentAborts` and `TestThrottledCommitsAreChargedForTheirAbortRecords`.
