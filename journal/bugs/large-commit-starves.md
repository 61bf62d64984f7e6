# A large commit was refused until its timeout while smaller writes kept the memory in use.

- **Found by** the author (a model), when a bulk load [died of it](../peak-results.md). In the scenario, 15 MiB were refused for 30 s beside writes of 256 KiB.
- **Cause:** leaders lower their size limit as their deltas grow, and a refused commit kept no position. Steady smaller writes held the limit down.
- **Fix:** each gateway remembers the oldest commit that it has refused for its size, and admits it after 2 s unless the deltas are full. These exceptions add up to 16 MiB per gateway in 5 s.
- **Rejected on paper:** holding back the smaller writes until the limit has risen. That stops them for at least the 5 s that a checkpoint stays behind.
- **Limit:** a commit without `priority` has no age, so its retries are new commits. The Go client sets it.
- **Cost:** large writes can take memory that was kept for small ones, at that rate.
- **Tests:** the scenario `large-commit-starves`, and `oversized_test.go` in `internal/gateway`.
