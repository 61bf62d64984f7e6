# Calls that waited for a lock or a shard blocked their caller's other reads

**Found by** an independent tester (a model), on the new limits of callers. No release has it.

**How it showed.** Beside 400 locking reads of 64 keys that waited, the lock owner's scan waited until they gave up. Beside 200 scans that included a shard
without a majority, a read of 20 keys on available shards got `THROTTLED`. Without TLS, that hit every client.

**Cause.** A read of many shards kept its reservation for all results while it waited, and all of a caller's reads had one queue.

**Fix.** A locking read reserves its results only after the grants, in a queue of its own. Each shard's answer frees what it has not used.
The calls that need a shard without a leader, or a cut that the standby lacks, have their own share and queue, to which a change of routes moves them.

**What remains.** A call still holds about 512 bytes per shard. Enough scans that wait for a silent shard with a leader fill the share: by calculation, 1,300 with 64 shards and 1 GiB.
As many waiters for ranges without a hash tag delay further such locks.

**Test.** `TestWaitingCallsDelayNoOtherRead` and `TestReadsAfterLockGrantsStayWithinBudget`.
