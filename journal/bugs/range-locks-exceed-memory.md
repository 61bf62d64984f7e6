# Held locks and the copies of a read for each shard were in no budget

**Found by** an independent tester (a model), on access control.

**How it showed.** 120 lock requests of 128 KB took nodes with a budget of 512 MiB to over 1,100 MiB.

**Cause.** A range without a hash tag is locked on every shard, and a lock outlives its call. The gateway counted copies for each shard only for commits.

**Fix.** A lock names its caller, which gets a share of an eighth of each worker's memory. Beyond that, new locks are skipped. A refusal would fail, on every attempt, a transaction whose own locks exceed the share, and validation needs no lock.
In the gateway, reads, locks and pins of many shards reserve their messages and first results, and wait in their caller's own queue.

**Cost.** A caller beyond its share can conflict more. With the smallest budget and 64 shards, about 170 scans of a caller run at once, and 1,300 more wait.

**Test.** The scenario `range-locks-exceed-memory`, `TestLocksBeyondTheCallersShareAreSkipped` and `TestCopiesOfRangesTakeOnlyTheirCallersShare`.
