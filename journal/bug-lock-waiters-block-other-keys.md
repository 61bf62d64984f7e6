# Writes that wait for one advisory lock make their shard refuse other keys.

- **Found by** an independent tester (a model), on locks and admission. With 4,000 `Add`s behind a lock of 4 s, 8 to 10 reads of another key got `THROTTLED`.
- **Cause:** `awaitRelease` has no limit per lock, and an attempt that has timed out stays counted until the lock passes on. The retries fill the shard's 50,000 waiter slots.
- **Status:** open.
- **Test:** the scenario `lock-waiters-block-other-keys`, an expected failure.
