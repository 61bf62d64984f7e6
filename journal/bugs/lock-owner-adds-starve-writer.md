# A writer that held its row's lock starved beside `Add`s from transactions that had locked other keys.

- **Found by** an independent tester (a model), on commits. An account reset of 100 ms did not commit in 30 s.
- **Cause:** a commit with any advisory lock ignored all locks on single keys.
- **Fix:** it yields to an older owner, as it already did for ranges. If the lock has a queue, it first waits 20 ms for its turn between two owners.
  A write that has had such a turn also yields to the older owner of another key, if that owner is a retry with a longer hold time.
- **A trap:** a commit's priority is its first read, which follows its wait in the queue. A slow owner whose lock has expired would then be younger than its successor, and none would commit.
  The leader therefore remembers the lock priority of such an owner for 5 s.
- **Cost:** such an `Add` is retried while the row is locked, like one without locks.
- **Tests:** the scenario `lock-owner-adds-starve-writer`, and `starvation_test.go` in `internal/shard`.
