# `undo` deleted rows from before its window

**Found by** reading, and shown on processes by an independent tester (a model).

**Symptom.** All primary nodes crashed just after a write, and restarted 6 s later. The feed dated that commit after the restart, so `undo --from` a time in the outage reverted it, and `restore --to` omitted it.

**Cause.** The feed dated a commit by the next close record of any shard. It lacked the second bound of `estimateCommitTime`: a close record precedes each vote by less than 100 ms.

**Fix.** A commit is dated at most 100 ms after the latest sample of any shard below it. Each reply names the shard's previous sample, so the time does not depend on where a feed starts. Without that
field, as from an earlier release, the bound does not apply to the reply's first interval.

**The first fix missed the standby.** Another tester (a model) showed the bug again with rows of 30 kB. A change batch can end between two close records, and the standby stored that end as a sample with the next record's time, which voided the bound.
Such a batch is now marked, and the feed does not take its end for a close record. Equal times cannot replace the mark, because a leader gives two real records one time.

**Rejected.** Each shard's own estimate. For a commit across shards it is early by any stall of the shard with the lower vote, and the feed's times never decrease, so it would date unrelated commits early too.

**Cost.** Eight bytes per reply.

**Tests.** The scenario `undo-reverts-commits-before-outage`. `feed`: `TestCommitBeforeOutageOfAllShardsIsDatedBeforeIt`, `TestReplyThatEndsBetweenClosesKeepsTheBound`, and two that no commit is dated early. `shardstate`: `TestBatchEndBetweenClosesIsNoCloseRecord`.
