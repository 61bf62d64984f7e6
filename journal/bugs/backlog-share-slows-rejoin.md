# A rejoin of 384 shards catches up for 40 s after its last refill

**How it shows.** With `--shards 384 --memory 256MiB` and one node per site, a rejoin exported 85 MB as 2,535 entries. In two runs on a shared machine, the cut then needed about 38 and 40 s to catch up.

**Cause.** Each shard has an equal share of the backlog's budget, which then holds about one entry. The first full shard stops the cut for a round trip between the sites.
With 16 times the share, one run needed 2 s. The first guess had been the checkpoint interval of idle shards.

**Fix.** That experiment exceeds the memory budget. Each shard now keeps half of its share, so that the slowest always advances, and may borrow from the other half of the budget. The rejoin was not timed again.

**Test.** `TestStandbyShardUsesBacklogBudgetOfIdleShards` and `TestBacklogWindowsStayWithinBudget`.
