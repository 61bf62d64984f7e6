# One caller's abort records stopped every write

**Found by** an independent tester (a model), on access control.

**How it showed.** A token with a limit of 64 KiB/s sent 90,000 `Resolve` calls for range deletes, or kept sending commits with IDs that were throttled. The site then refused every team's writes, and nodes of 512 MiB reached 785 MiB.

**Cause.** Each of those leaves an abort record on all participants for 30 s. Nobody was charged for them, and a shard whose outcomes fill their budget refuses all commits.

**Fix.** A gateway has a leaky bucket per caller. Every resolution that a client causes takes one unit per participant before its queries are sent: a `Resolve`, that of a failed repeatable commit, and that of a commit with an expired ID.
The limit follows from a worker's memory and the number of gateways, and falls with [the other callers' use](several-resolvers-stop-all-writes.md). Resolutions that shards request for in-doubt transactions bypass it.

- A resolution that does not abort is refunded. Otherwise clients that wait for an unavailable shard would use up the limit that they need once it is back.
- Commits may use half of the limit, so that a caller's retries leave room for its `Resolve`.
- The bucket is separate from the byte debt. That can reach 64 MiB, and would delay a `Resolve` until the outcome is forgotten.

A token without a byte limit still stopped all writes for 10 s, with 31,000 range deletes that committed: their outcomes are as large. From version 5, a worker announces when its outcomes take 3/4 of their budget.
Commits to its shards are then charged to the same bucket, and every record counts fourfold. The rest of the budget thus goes to the callers that use little, and one that needs more is slowed like the heavy one.

**Cost.** With TLS, a caller can use only 3/4 of the outcomes' budget at full speed. Beyond the limit, a refused repeatable commit gets `OUTCOME_UNKNOWN`, because no abort may be reported without its record.
The commit path has one more pointer and nil check per transaction and, with TLS, one flag check per participant. Its speed was not measured.

**Test.** `TestResolveIsChargedToItsCaller`, `TestAbortRecordLimitCountsOnlyRecentAborts`, `TestThrottledCommitsAreChargedForTheirAbortRecords` and `TestCommitsAreChargedOnlyWhileOutcomeMemoryIsLow`.
