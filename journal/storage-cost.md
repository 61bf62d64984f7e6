# The cost of storage per commit

## Problem

A profile of cf0baf1d at the peak gave checkpoints 10 µs per commit, the log 6, and row loads and the audit's scans 4 each. At 94 GB per shard, merges add about 40.
Unless a figure says otherwise, it is from five cores of a machine with a load average of 100 to 250, so only counts and ratios mean much.

## The budget of the upper runs

`aging -from 30 -to 100 -divisor 100`, one run each. The first three rows cover 50 to 100 GB, and the others the end.

| Upper runs, of the bottoms | 15% | 30% | 40% |
|---|---|---|---|
| Merged bytes per commit and replica | 1,398 | 1,001 | 934 |
| Write amplification | 5.3 | 4.0 | 3.9 |
| Highest space amplification | 1.15 | 1.19 | 1.22 |
| Indexes and filters per key | 0.66 B | 0.89 B | 1.08 B |
| Reads per row, with 12 readers | 1.03 | 1.05 | 1.06 |
| Reads for a shipment's events | 2.2 | 2.9 | 2.6 |
| Reads per scan of 50 rows across hash tags | 10 | 13 | 23 |

A third of 1/48 of the data is 0.97 B per key, so 40% does not fit, and 30% only just. **Chosen: 30%, falling to 15% as the disk's free space falls below 30% of its used
space, or indexes and filters take the cache's last eighth.** A constant would have filled disks that were sized for the earlier release. The price is the scans' reads, until they have
[paid for a merge](short-scans.md). The model cannot show the CPU time, since its small checkpoints are mostly fixed cost. In a profile at a quarter of 5 GB,
compression, checksums, copies and system calls were over half of it, so the time should follow the bytes.

The final code, with `-from 40 -to 100 -divisor 50`, merged 1,026 B per commit from 64 to 100 GB. Indexes and filters took 0.85 to 0.90 B per key, and the upper runs stayed at 24 to 27% of the rows.
No shard of full size was aged again.

## The log's second sync

A throwaway program wrote 600 frames of 64 KiB to recycled space per mode, in rotation, on ext4 without a journal.

| Mode | p50 | CPU | Sleeps | Verdict |
|---|---|---|---|---|
| Frame, sync, buffered manifest, sync | 810 µs | 194 µs | 6 | Before |
| The manifest by direct I/O | 811 µs | 181 µs | 6 | **Kept** |
| Both with `RWF_DSYNC`: two system calls for four | 810 µs | 180 µs | 6 | Dropped. Two clusters side by side took 223.1 and 222.6 µs in the primary, and an error would no longer tell a full disk from a failed sync. |
| Both writes, then one sync | 539 µs | 130 µs | 4 | Unsafe |
| No manifest update | 419 µs | 96 µs | 3 | Unsafe |

I expected the system calls to matter. The cost is in the device's round trips, which they do not change.

**The second sync stays.** Recovery needs two facts: an acknowledged frame has a durable record, and a frame with a durable record was durable. Only an order gives both.

| Design with one sync | Why not |
|---|---|
| Both writes under it, and a recorded but incomplete frame is damage | A power failure can keep the record and tear the frame. A site's outage could then damage a majority's logs. |
| The same, but such a frame is a torn write | That is [the lost sector](bugs/lost-sector-drops-acknowledged-entries.md) again. |
| The same, but the node starts as `--restored` | Safe, but after an ordinary power failure a shard would need all of its voters. |
| A parity block in each frame, and a later manifest update | It repairs one lost block, but the loss of two goes unnoticed. |
| Two copies of each frame | As safe as now, but doubles the log's bytes. |
| The record shares the next frame's sync | The acknowledgment still waits for two. |

The manifest is written as 4,096 bytes. 512 would halve the bytes that the kernel counts for it, but a device with larger physical sectors would have to read first.

## Merging

Deltas had a tournament tree and tables a binary heap, and both compared whole keys. One tree with offset-value codes replaces them. Three alternating runs, in ns per entry:

| | Before | With the tree | Also with prefetching or pointers |
|---|---|---|---|
| A delta's runs (`BenchmarkKeyOrder/merge`) | 186-225 | 156-167 | 89-95, prefetching each run's next eight keys |
| 12 tables with the same keys (`BenchmarkScanRuns/dense`) | 120-164 | 76-85 | 74-100 |
| 12 tables with different keys (`sparse`) | 190-267 | 146-173 | 97-106, passing a `Change` by pointer |
| One table (`BenchmarkScanDirection`) | 126-200 | 148-159 | 81-119, the same |

I expected most from the comparisons. Cache misses and copies of a 72-byte struct through five layers were each as large.

## Loads

`Load.readAhead` allocated 7% of a primary's bytes, and now reuses its buffers. I suspected that it kept reading rows that were cached, and counted. That is so for 98% of them after
40 s, but a shard's loads fall from 260 to 10 per second within a minute. They are a cost of the first minute, so nothing else was changed.

## Checkpoints

With 1,024 shards, checkpoints took 22% of a primary: 2.5 ms each, mostly for their files and syncs. A node with over 125 replicas now stretches the interval
of deltas below 2 MiB, up to 40 s at 500 replicas. Memory pressure and a log over its budget still shorten it. The price is a restart that replays up to 2 MiB per replica.

With 384 shards at 3,500 commits/s, two pairs of clusters side by side spent 21.8 and 20.9 s in checkpoints before, and 10.4 and 9.0 s after. But the p50 was 40% higher in both pairs,
whose cores were saturated, and a pair with 512 shards had misses only with the change. A round was still spread over at most 15 s, and now takes three quarters of its interval.
With that, alternating runs of one cluster had a p50 of 15.6 and 11.4 ms before, and 15.4 and 6.8 ms after. Their total CPU time varied too much to compare, and the pairs were not repeated.

Each checkpoint also listed all of the node's bases three times. Finding them by directory took the user time of a checkpoint of 100 KB among 1,024 bases from 1.43 to 1.03 ms, in one
simultaneous pair. The kernel's 2.7 to 3.1 ms remain, half of them in creating four files. Fewer files need another format, which was not built.

A longer interval for large deltas was rejected again. It would save 18% of a large shard's merged bytes at 30 s, but more than double the deltas' memory and the replay.

## Result

`plimsoll bench --rate 150000 --duration 25s --warm-up 12s --timeout 5s` on a 32-core AMD EPYC virtual machine, alternating and verified. The runs end before the first merge,
so they show the manifest, the merging of runs and the buffers together.

| | 171d268b | 8d741f14 |
|---|---|---|
| CPU per commit | 147.2, 140.3, 142.6 µs | 141.4, 134.1, 137.1 µs |
| In the primary | 107.4, 101.2, 103.1 µs | 101.1, 96.8, 99.3 µs |
| p99 | 61, 46, 32 ms | 37, 46, 27 ms |
| Bytes to disk per commit | 2,970, 2,993, 3,032 | 3,028, 3,018, 3,039 |
