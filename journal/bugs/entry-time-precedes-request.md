# After a stall, a reconciliation entry's `commit_time` was seconds before the request was sent

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** The error equalled the stall of the log, 2 s.

**Cause.** A commit is dated at most 100 ms after the preceding close record. A leader has only one of those in flight, but keeps voting.

**Fix.** If its last close record is 100 ms old, a leader appends that of its newest epoch before it votes.

**Cost.** At most ten more records per second in a stalled log, and only beside votes.

**Tests.** `shard`: `TestCommitAtTheEndOfAStallHasItsOwnTime`.
