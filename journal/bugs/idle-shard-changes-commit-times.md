# Beside idle shards, the sites dated a commit microseconds apart

**Found by** a comparison of all commit times, after the fix of [a repeated commit](adjacent-windows-repeat-commit.md).

**Symptom.** With all writes on one of 8 shards for 50 s, 268 of 1,132 times differed between feeds, by 0.4 to 22 µs. Windows that meet between a commit's two times repeat or skip it.

**Cause.** A feed dates a commit by the earliest close record of any shard. An idle shard kept only 1,024 of those and its newest, whereas a live feed and the standby had seen all.
Without that limit, none of 1,092 times differed.

**Fix.** The limit bounded the memory of a shard that an outage keeps from checkpointing, but it asked only whether that shard was idle. A replica now drops only the records between the site's last commit and its watermark, and keeps 1,024 at each end.
Those date no commit, so the replicas need not agree on them.

On processes with `GOMAXPROCS=2`, 8 shards and 50 s of writes to one key at a time, 139 of 872 times differed between the sites before the fix, and none of 900 after it, in one run each. On 18 cores, none differed before it either.

**Failed attempt.** With 512 at each end, a refill within an idle period widened the loss window, which `TestRefilledShardReportsWallTimesWithoutChangeBatch` showed.

**Rejected on paper.** Dating a commit by its participants' records alone would not keep times in commit order.

**Cost.** While the watermark stands still, nothing is dropped. Leaders then stop closing, unless a site procedure runs: each close record then takes 32 bytes of memory beside its log entry.
A control leader of 4ec7aff2 reports no last commit, so the fix does not hold under one.

**Tests.** `TestIdleShardKeepsTheTimesThatItHasReported` in `shardstate`, and `TestIdleShardDropsOnlyWallTimesThatDateNoCommit` in `shard` with its mutant.
