# A transaction that read an idle read-only key starved on its own rows

**Found by** an independent tester (a model), on the fixes for access control. The [fix for readers that starve writers](read-prefix-stops-writers.md) had caused it.

**How it showed.** A token read one key under its read prefix, and wrote a row that its other cross-shard transactions kept reading. That took hundreds of attempts, often until the deadline of 30 s.

**Cause.** One read-only key made a transaction younger than every transaction without one, on all shards and in every attempt.

**Fix.** Prepares are ordered by age again. A gateway cannot verify a claimed age, so it alternates, in intervals of 250 ms that it draws from a hash of the caller and the time.
In a quarter of them the commit is like any other. In the others, `min_priority` limits its age to between 1 and 2 s, and its reads yield to all intents on the shards where it has read a read-only key.
So an old commit wins in the former, and an old writer in the latter. An attempt has one priority on all shards, so wait-die still has one total order.

**Rejected.** Letting a writer wait for an older reader of a read-only key can deadlock. A permanent limit on the age starves such a commit wherever transactions take longer than that.

**Cost.** A commit with a read-only key that needs more than 1 s of age to win waits for an interval, about 1 s on average. Readers that claim the oldest priority delay a cross-shard write by seconds. Such a commit computes one SHA-256.

**Test.** `TestWriteWithReadOnlyReadIsNotStarvedByYoungerReaders`, `TestCommitWithReadOnlyReadsYieldsToWriters` and `TestPriorityOfEachCallerCountsInSomeIntervals`.
