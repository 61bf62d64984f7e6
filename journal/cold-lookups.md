# Cold lookups

## Problem

At 94 GB per shard, a lookup through Pebble reads an index block and a data block, at 40 to 50 µs of CPU each. The direct reader and the filter of
all keys avoided that only for shards of a few GB. The targets were 1.1 reads, 20 µs and 0.5 B of memory per key.

## Design

| Part | Choice | Alternative |
|---|---|---|
| Index | Shortest separators, front-coded, with sizes in units of 64 B: 0.17 to 0.22 B per key | The direct reader's took 0.76 B |
| Filters | One cache line per key, for [upper runs](partitioned-tiers.md) only: 0.27 B per key of the shard. An absent key costs one read of the bottom. | Fuse filters are a fifth smaller, but take three cache misses in each of 20 to 40 runs. Not built. |
| Counters | A merge looks up what lies below an `Add`, and writes the total | Otherwise a counter has an operand in nearly every run |
| Scans of one hash tag | The filters also hold each key's prefix up to the tag, with three bits. Reads per scan fell from 17 to 2.3. | |
| Reads | One goroutine submits every 0.3 ms and polls. A read that overlaps no other is an ordinary `pread`, which took 69 µs of CPU where the queue took 198. | io_uring was no cheaper in earlier measurements, and containers block it. The interval was not tuned. |
| Small data | The page cache, until the tables exceed the memory budget | Always reading directly would put a node whose data fits in memory behind its own writes. Not measured. |
| Restart | Indexes load in the background, or at their first use | |

## Results

`go run ./internal/testing/aging`, with uniformly random keys and 1/300 of the data as memory. The tiers at 47 GB are three runs on an idle machine, and
the rest two to four runs on a busy one. The levels had seven runs, about their fewest, and a page cache that was emptied before each measurement but not limited.

| | Levels, 20 GB | Tiers, 20 GB | Tiers, 47 GB | Tiers, model of 94 GB |
|---|---|---|---|---|
| Memory per key | | 0.48 B | 0.36 B, still growing | 0.47 B |
| Reads for an existing row | 1.16-1.40 | 1.04-1.05 | 1.02 | 1.04-1.05 |
| For an absent key | 1.00 | 0.98 | 0.94 | 0.94 |
| For a counter, on a replica that caches no rows | 0.04 | 2.7 | 1.09-1.10 | 0.62 |
| CPU per lookup, one reader | 188-307 µs | 89-131 µs | 73-113 µs | |
| 12 readers on several cores | 68-74 µs | 55-99 µs | 65-85 µs | |
| 12 readers on one core | | 43-44 µs | 45-53 µs | |
| 32 or 48 readers on one core | | 27-28 µs | 22-37 µs | |
| A shipment's events, one reader | 0.6-1.5 ms | 0.4-0.6 ms | 0.3-0.4 ms | |
| 50 rows across hash tags, one reader | 1.3-2.2 ms | 1.9-2.1 ms | 1.3-1.6 ms | |
| The same with 12 readers | 1.6-2.5 ms | 6.1-8.3 ms | 4.6-5.1 ms | |
| A row of a backup | 0.6-0.7 µs | 0.5-0.7 µs | 0.5 µs | |
| A row of a diff over one minute | 28-31 µs | 115-206 µs, before prefetching | 12 µs | |
| Restart: open, and first row | 15-39 ms, 19-42 ms | 5-11 ms, 27-85 ms | 11-17 ms, 32-48 ms | |

**The CPU target is missed.** In the benchmark, half of the time goes to waking idle threads. On a primary in the large run, at about 21,000 reads per second, a profile
showed about 9 µs per read in the queue and 14 in the lookup, without the scheduler. Prefetching the filters and searching the index without rebuilding its keys
then saved 1.5 to 2.3 µs, in three alternating runs on cached files.

**Scans across hash tags miss the limit of 1.5 times under concurrency.** They read 16 to 19 blocks where the levels read 5 to 7. An index across runs, as in REMIX, would need memory per key.

**Counters miss the read target in shards of medium size.** A checkpoint changes a large share of their few counters, and its operands remain until the next merge. Leaders
and their successors write the totals of cached counters, so this affects the others.

## On the worker's loop

In the [large run](large-run.md) a lookup took 6.7 ms on a disk that answers in 0.1. It passed a job, the queue's goroutine twice, the job again and the worker's mailbox, and each could wait for a core.

| Option | Verdict |
|---|---|
| Each worker submits its own reads | Rejected on paper. A submission costs about 40 µs on these virtual machines, and would carry two reads instead of eight. |
| One goroutine does all of a lookup | Not built. It removes two of the handovers, and every lookup would stall with it. |
| **The worker searches and decodes, and busy workers drive the one queue between their batches** | Chosen. They submit with `RWF_NOWAIT`, so a stalled disk cannot block a loop. Large blocks, unopened files and errors go to a job as before. |

The mean fell to 1.9 ms and the p99 from 37 to 11 ms, on other machines and with the day's other changes. In one run that changed the path every 4 s, the commits' median second had:

| Path | p50 | p99 | Without the aged compactions |
|---|---|---|---|
| Jobs | 35.6 ms | 93 ms | 32.9 and 89 ms |
| On the loop, with only the queue's goroutine submitting | 33.1 | 95 | 31.6 and 86 |
| On the loop, with the workers submitting | 32.7 | 93 | 27.3 and 76 |

**The CPU target is still missed.** In that run's profile a lookup took about 26 µs: 11 in `io_submit`, 4.5 to decompress and check the block, 3.5 in filters and indexes, and 1.5 to search the block.
The earlier 23 had left out the scheduler's share, and came from other machines. Submitting every 0.8 ms would save about 6 µs by calculation, but raised the p50 by 2%, so the interval stays.
Indexes are now searched by abbreviated keys, and blocks without rebuilding each key. Neither was timed by itself.

**Counters.** A lookup that met an `Add` read every other run that had the key, though a merge had usually left a total in the first. The manifest now marks tables without `Add`s, where the round stops,
and a block in which an `Add` was found is cached at once. A random counter then took 0.3 reads at 7 GB and 0.55 at 20 GB. That is with the large run's cache of 1/144 of the data, in which many
counters' blocks fit, so it does not compare with the 2.7 above. Resolving `Add`s in every checkpoint was rejected: by estimate it adds a fifth to its CPU time on replicas that serve no reads.

## Wrong guesses

- The queue slept on a timerfd, because Go's timers take a millisecond in an idle process. But a busy process polls for it late, and a counter paid that once per
  run: in the large run, the median wait for the disk was 10 ms. The queue now also sets a Go timer, and a counter's other runs are read in one round. I did not measure the effect of either.
- I expected a row diff to find its rows side by side in recent tables. After a merge they lie far apart, and the diff made 0.7 serial reads per row. It now prefetches 64 rows.
  The first attempt read a block once per key and made 1.9 reads per row. The second took 20 µs per row at 6 GB, with 0.38 reads; I did not repeat the case at 20 GB.
