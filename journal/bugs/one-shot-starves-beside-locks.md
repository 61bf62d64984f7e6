# A cross-shard write without locks starved beside `GetForUpdate` on its keys, and so did `reconcile apply`.

- **Found by** two independent testers (models), on commits and on clients, and in the acceptance test, where an apply ran out of attempts on hot rows.
- **Cause:** such a write waits 20 ms for a lock, whatever its age, so it needed all of its locks to pass on within that time. An apply also had a new age in each of only 10 attempts.
- **Fix:** after that wait, a retry goes ahead of a younger owner. That owner fails validation and keeps its own age. An apply keeps its age too, and retries a conflict for longer than a request stays in a queue.
- **Rejected on paper:** the client locks the written keys. That would not help other clients, and turns a stream of `Add`s into a [queue that never drains](../hot-rows.md).
- **Cost:** an owner that takes over 20 ms runs again for each older write that passes it. An apply gives up on a conflict after 100 attempts.
- **Tests:** the scenario `one-shot-starves-beside-locks`, `TestRetriedCrossShardWriteGoesAheadOfYoungerOwner` and `TestApplySucceedsOnHotRows`.
