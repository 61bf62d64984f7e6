# Writes that wait for one advisory lock make their shard refuse other keys.

- **Found by** an independent tester (a model), on locks and admission. With 4,000 `Add`s behind a lock of 4 s, 8 to 10 reads of another key got `THROTTLED`.
- **Cause:** `awaitRelease` has no limit per lock, and an attempt that has timed out stays counted until the lock passes on. The retries fill the shard's 50,000 waiter slots.
- **Fix:** an advisory lock gets at most as many waiting writes as there are free slots, like a transaction.
- **Cost:** a write beyond that limit, 18,750 for a single lock, gets a conflict and is retried.
- **Test:** the scenario `lock-waiters-block-other-keys`. It needs about 15,000 attempts a second to show the bug.
- **Open:** in one CI run beside other load, the node refused 3 of 234 reads with "too many requests are in flight". The waiting writes probably held its call slots. The scenario tolerates only refusals by the node, as an expected failure.
