# A token that could only read a prefix stopped its writers

**Found by** an independent tester (a model), who showed that a documented delay had no bound.

**How it showed.** The token renewed a range lock once a second, and the owning team's writes failed after 30 s. By the code, any `write` credential could do the same to the system keys.

**Cause.** The role `write` could lock whatever it could read, since [a refusal had failed transactions](read-prefix-refuses-escalated-lock.md).

**Fix.** A caller gets locks only on what it can write. The request still succeeds, and reads all of its keys. A lock range is reduced to its part under the first write prefix that it overlaps.
The system keys, except those of jobs, are skipped for every client.

That left the shared locks of a cross-shard commit, which serializability needs. With 256 overlapping commits that read the prefix and set `priority` 1, the owner's cross-shard commit still failed after 30 s, and a `lock_owner` delayed its writes by 3.8 s.
From version 5, such a commit's priority and lock owner count only [part of the time](read-prefix-starves-own-write.md).

**Limit.** A cross-shard write can be refused for a few seconds, and must keep its priority across attempts.
A shard compares a prepare only with the first intent that it conflicts with, so a caller that keeps an intent of its own in front might still pass; that was not tried.

**Cost.** A transaction that reads a busy key under a read-only prefix can conflict until its deadline. The plan of every commit, and of a `Get` with a lock owner, checks the prefix of each read key once more; the speed was not measured.

**Test.** `TestGetLocksOnlyWritableKeysAndReadsAll`, `TestCommitWithReadOnlyReadsYieldsToWriters` and `TestWriteIsNotStarvedByReadersThatCannotWriteItsKey`.
