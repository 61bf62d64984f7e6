# Beside idle shards, the sites date a commit microseconds apart (open)

**Found by** a comparison of all commit times, after the fix of [a repeated commit](adjacent-windows-repeat-commit.md).

**Symptom.** With all writes on one of 8 shards for 50 s, 268 of 1,132 times differed between feeds, by 0.4 to 22 µs. Windows that meet between a commit's two times repeat or skip it.

**Cause.** A feed dates a commit by the earliest close record of any shard. An idle shard keeps only 1,024 of those and its newest, whereas a live feed and the standby have seen all.
Without that limit, none of 1,092 times differed.

**Why it is open.** The limit bounds the memory of a shard that an outage keeps from checkpointing. A fix has to date commits without the records of idle shards, and still advance the resolved time by them. It has not been tried.

**Test.** The expected failure `TestIdleShardKeepsTheTimesThatItHasReported`.
