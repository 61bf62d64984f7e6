# Slow phases of the disk

## Problem

At 150,000 commits/s on one machine, the p99 over five minutes was 217 to 420 ms on disk, and 19 ms on tmpfs. The run wrote about 3,500 B per commit, with its compaction debt.
[Earlier work](disk-priority.md) had found that the virtual disk slows down every 35 s, and had given the log priority. But the pacer forced checkpoints from half of the deltas' budget on, of which they normally used 46%.

## What the disk does

Six runs of 130 s on an idle 32-core AMD EPYC virtual machine sampled the device's counters, the p99 and one primary's deltas every second. They skipped the verifier, and ended before any merge.

- The period is 34 to 36 s whatever we write. Each starts with a fast phase, in which 750 MB/s leave the p99 of a second below 40 ms.
- The fast phase ends after 7.8 to 8.6 GB, which took 13 to 21 s. For the rest of the period the p99 of a second is 27 to 40 ms at up to 320 MB/s, 50 to 90 ms at 340 to 360 MB/s, and 100 to 500 ms above that.
- Most slow phases begin and end with one stall, for a p99 of 60 to 140 ms in that second, even at the lowest rate.

That fits a host which caches a fixed amount of dirty data and writes it back periodically. A guest cannot check it. The logs alone are 230 MB/s, and all writes 14.7 GB per period.
So the checkpoints must write about two thirds of their bytes in the fast phase, and the deltas must absorb 20 s. Each byte saved shortens the slow phase.

| Run | Change from the first step | p50 | p99 | Seconds above 50 ms | Misses |
|---|---|---|---|---|---|
| 1 | None; the machine's first run, with 8.6% steal | 56 | Over 30,000 | 102 | 692,655 |
| 2 | No delay before the rates recover; 1.9% steal | 16.9 | 395 | 38 | 263 |
| 3 | A latency margin of 0.8 ms instead of 2 | 15.6 | 116 | 35 | 0 |
| 4 | Log syncs at least 2 ms apart instead of 1 | 14.6 | 174 | 23 | 0 |
| 5 | Checkpoints 24 s apart instead of 10 | 16.1 | 1,163 | 48 | 1,690 |
| 6 | Runs 3 and 4 together, and 256 MiB of retained log | 14.6 | 78 | 19 | 0 |

The first step divided a host's memory by replicas, so that a primary got 16 GiB instead of 10.7. It also forced checkpoints only from 65% of the deltas' budget, and waited for 1 s after congestion before it raised a rate.

## What the runs changed

| Observation | Change |
|---|---|
| With the delay, checkpoints stayed at 4 MB/s. The deltas reached their threshold after 14 s, and the worst seconds followed. | Checkpoints keep 30% of the log's rate, which makes about 305 MB/s in all. The threshold is 70%. |
| Slow phases took over half of the time, so the time of congestion accumulated, and forced checkpoints in runs 3 and 6. | It forces them from 30 s on, and decays three times as fast as it grows. |
| Late checkpoints caught up at 1.8 times the rate of commits, so a slow phase began with 2.2 GB of deltas instead of 1.7. | They catch up at 2.7 times. |
| The first stall of a slow phase cost 62 to 86 ms in run 6, and 66 to 128 ms in run 4. | The margin is 0.8 ms. |

A second machine had a busy host. The rates then rarely reached the catch-up's in a fast phase, since each pause of the machine stopped them for a second. So the delay now starts at 125 ms, and doubles while congestion recurs.
Its deltas also stayed above 75% of their budget for long, from which followers passed all entries through their workers. That now starts only within 128 MiB of a worker's bound. Neither change was timed by itself.

| Run on that host | Steal | Window | p50 | p99 | Misses |
|---|---|---|---|---|---|
| With CPU profiles | 1.8% | 50 s | 23 | 60 | 0 |
| Default flags | 5.6% | 300 s | 29 | Over 30,000 | 824,729 |
| 384 MiB of retained log | 14.0% | 150 s | 122 | Over 30,000 | 1,266,962 |
| Checkpoints keep 12% of the log's rate | 8.1% | 150 s | 67 | Over 30,000 | 930,520 |
| 180,000 commits/s | 2.2% | 60 s | 676 | Over 30,000 | 521,236 |

These also had [passes](node-pass.md) of 2 ms, and skipped the verifier. They say nothing about the two variants. At 180,000/s the logs alone write 270 MB/s, and the window began with 3.7 GB of deltas from the bulk load.

I had expected a longer checkpoint interval to help, since it writes less. It saved no measurable bytes, because few rows are overwritten within 24 s, and it took the memory that slow phases need.

## Result

`plimsoll bench --rate 150000 --duration 300s` on a third such machine, with at most 0.1% steal, in this order. The build also had the same day's changes to the commit path, which account for most of the CPU time.
Bytes and CPU time are per commit. No run had a miss, a merge or compaction debt. 36b4e663 did not run beside them.

| Passes | Verifier | p50 | p99 | p99.9 | Median second's p99 | Seconds above 50 ms | Lag p99 | Primary's CPU, µs | Disk, B | Unmerged, B |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 ms, the default | Passed | 21.4 | 99.8 | 251 | 38 | 39 | 309 | 68.7 | 2,787 | 959 |
| 1 ms | Passed | 14.9 | 59.7 | 223 | 29 | 27 | 229 | 75.0 | 2,810 | 944 |
| 2 ms | Skipped | 21.8 | 67.6 | 303 | 39 | 46 | 246 | 64.9 | 2,747 | 929 |
| 1 ms | Skipped | 15.6 | 90.1 | 152 | 32 | 42 | 311 | 76.2 | 2,816 | 959 |

The machine's first run, of 40 s with default flags, had a p99 of 113. A primary's deltas rose to between 2.9 and 3.5 GB in each slow phase, and returned to between 1.5 and 2.1 GB before the next, without a trend.

The first run's stages, in ms:

| Stage | p50 | p99 | Mean in a typical second | Mean in the slowest |
|---|---|---|---|---|
| `commit` | 13.6 | 84.3 | 13.7 | 94.0 |
| `epoch` | 2.2 | 7.4 | 2.5 | 3.5 |
| `worker_mailbox` | 0.2 | 2.4 | 0.4 | 0.6 |
| `proposal` | 0.1 | 8.4 | 1.0 | 14.9 |
| `quorum` | 7.2 | 62.9 | 7.7 | 72.2 |
| `log_sync` | 1.1 | 11.9 | 2.5 | 33.7 |
| `reply` | 1.2 | 4.5 | 1.3 | 1.3 |

The machine spent 41% of its time in user mode, 7% in the kernel, 6% waiting for the disk and 47% idle. Each primary's log was syncing for 68% of the time.

### What stands in the way of 50 ms

Nearly every slow phase still has a second with a p99 of 80 to 450 ms, usually its last. The device then writes 310 to 380 MB/s, because the rates keep probing above their floor.
Run 6 had such a second at 310 MB/s and run 4 at 280, so pacing alone may not remove it. The deltas now leave 0.7 GB below their threshold, which a lower floor could use. That has no run on a quiet host.

**No run included merges.** They start after five to eight minutes and would add about a quarter to the bytes, which this disk probably cannot take at this rate. That the debt stays flat was not shown.

## Where the bytes go

Per commit and for all four copies, in runs 3 to 6:

| Part | Bytes | Avoidable |
|---|---|---|
| Log entries | About 1,400 | 5% |
| Sector trailers and padding | About 120 | Only with fewer frames |
| The manifest, file system metadata | About 60 | Only with one sync per frame |
| Rows of checkpoints | About 1,040 | No |
| Outcomes and key lists | About 200 | A third, with IDs that are not random and with entropy coding |
| Merges and their debt, in an earlier run of 300 s | 610 | See below |

The totals of logs (1,520), checkpoints (1,240) and everything (2,820) are measured. Their division is from 2,001 real entries of one shard, and from [an earlier count](disk-priority.md#compactions-below-checkpoints).
Those entries had 698 B per commit, and 346 B compressed. The values' random bytes alone are 196 B, and IDs and fingerprints 42.

| Encoding of the entries | Bytes per commit and copy | Time per commit |
|---|---|---|
| MinLZ, fastest, as stored | 346 | 0.8 µs |
| MinLZ, balanced; smallest | 339; 335 | 1.6; 46 µs |
| Zstandard, fastest | 326 | 4.3 µs |
| Record headers as differences in a stream of their own, modelled | 329 | One more pass on each replica |
| Keys and values in separate streams too | 329 | |
| 16 entries together, which bounds the gain of a dictionary | 320 | |

None saves more than 3% of all bytes, so none was built. A codec that reuses the previous value's layout would save more, but only for records whose fields have fixed widths, as those of `freight` do.

## Fewer merges

`aging -from 60 -to 100 -divisor 200 -periods 1`, one run each:

| Checkpoint interval, fan-in | Merged bytes per commit and replica | Write amplification | Mean runs | Reads per row |
|---|---|---|---|---|
| 10 s, 17 | 970 | 3.95 | 33.5 | 1.07 |
| 20 s, 17 | 915 | 3.82 | 27.1 | 1.04 |
| 30 s, 17 | 860 | 3.67 | 25.0 | 1.06 |
| 10 s, 33 | 890 | 3.70 | 38.5 | 1.05 |

A larger fan-in saves about as much as a longer interval, without its memory and replay time, for five more filters per lookup. It is now 32 to 44.

**It also moves the first merge beyond the fifth minute.** So a run of five minutes no longer has the 610 B of merges, of which only about a tenth are saved. The rest is deferred, and `bench` reports it as unmerged runs.

## One sync per frame

After a crash, a frame whose last sector never arrived looks the same as an acknowledged frame whose last sector the device has reverted. Only a later write tells them apart, and the acknowledgment must wait for it.

| Design | Why not |
|---|---|
| Unwritten sectors carry a marker, as recycled ones do, so that zeroed or damaged ones are never taken for a torn write | It misses a sector that returns its previous content, which the manifest detects. |
| The next frame stands for the manifest's record | The acknowledgment still waits for two syncs, and one lost range of the file could hide both frames. |
| The manifest as 512 bytes | This device's physical sector has 4,096. |

[The second sync stays](storage-cost.md#the-logs-second-sync).
