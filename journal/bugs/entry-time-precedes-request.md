# After a stall, a reconciliation entry's `commit_time` was seconds before the request was sent

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** The error equalled the stall of the log, 2 s.

**Cause.** A commit is dated at most 100 ms after the preceding close record. A leader has only one of those in flight, but keeps voting.

**Fix.** If its last close record is 100 ms old, a leader appends that of its newest epoch before it votes.

**Cost.** At most ten more records per second in a stalled log, and only beside votes.

**Late times.** A tester later saw a time that was 2.9 s late after a recovery. Comparing each entry's time with its acknowledgment in the simulator repeated that, by 5.2 s, in
`TestRecoveryKeepsTransactionsWhole`. A standby saved its unapplied change batches with their own time, which is that of the first close record after the outage. A fork now adds samples
that date each commit as the primary does. Packing those batches anew was rejected, because replicas of two releases must form the same batches.

**What remained.** The same comparison showed times that were early by 0.2 to 0.6 s, for commits during a sequencer's failover: the leader has no newer epoch to close.
Closing its own last vote would date them, but would advance the resolved timestamp without the sequencer, for an advisory value. That was [built later](delayed-epoch-dates-commit-late.md), and has replaced this fix.
By reading, no promise depends on it: `estimateCommitTime` dates only lost batches and archive records, and an entry's time is only displayed. Feeds, `restore --to` and the loss window use the close records' own times.

**Tests.** `sim`: `checkEntryTime`, in every run. `shardstate`: `TestLostBatchOfStandbyDatesCommitBeforeOutage`. `shard`: `TestCommitAtTheEndOfAStallHasItsOwnTime`.
