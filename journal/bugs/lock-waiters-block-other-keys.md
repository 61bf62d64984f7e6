# Writes that wait for one advisory lock make their shard refuse other keys.

- **Found by** an independent tester (a model), on locks and admission. With 4,000 `Add`s behind a lock of 4 s, 8 to 10 reads of another key got `THROTTLED`.
- **Cause:** `awaitRelease` has no limit per lock, and an attempt that has timed out stays counted until the lock passes on. The retries fill the shard's 50,000 waiter slots.
- **Fix:** an advisory lock gets at most as many waiting writes as there are free slots, like a transaction.
- **Cost:** a write beyond that limit, 18,750 for a single lock, gets a conflict and is retried.
- **Test:** the scenario `lock-waiters-block-other-keys`. It needs about 15,000 attempts a second to show the bug.

## The node's call limit

- **Found by** CI, where the node refused 3 of 234 reads with "too many requests are in flight". On one core, 1 of 4 runs showed it.
- **Cause:** a stall or slow calls lower the gateway's call limit below the 4,000 waiting writes, whose retries then take every slot.
- **Fix:** the gateway counts the calls in flight per key that they write or lock. From 32, the key is hot. Calls with a hot key and calls without one are each guaranteed half of the limit.
- **Cost:** up to 1.5 times the limit is in flight until the larger class has shrunk. A request's first 16 keys are hashed, and later ones are not counted.
- **Tests:** `TestWritesOfHotKeyLeaveHalfOfCallLimitToOtherKeys`, and the scenario, which passed 12 of 12 runs on one core.
