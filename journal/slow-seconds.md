# The slow seconds at 150,000 commits/s

## Problem

On one machine, [single slow seconds](measurements-of-version-4.md#one-machine) set the p99. The suspects were the direct write of the log's manifest (91a44174),
disk stalls, file deletion, garbage collection, elections and one overloaded shard.

## Method

`plimsoll bench --workload freight --rate 150000 --duration 80s --timeout 5s`, on an otherwise idle 32-core AMD EPYC virtual machine. ccb2e13c alternated with ccb2e13c without 91a44174, which writes the manifest through the page cache.
A script sampled the nodes' metrics every 400 ms, the kernel's counters every 100 ms, and the wait channels of blocked threads every 50 ms.
Two separate processes were probes. The **sync probe** overwrote 4 KiB with `O_DIRECT` and `fdatasync` every 20 ms. The **sleep probe** slept for 2 ms in a loop.

## Runs

All six were verified. Times are in ms, and CPU and bytes per commit. The wait is that of all virtual CPUs for their host. `log_sync` and the device's write are means.

| Run | Manifest | Misses | p50 | p99 | Median second's p99 | Lag p99 | CPU, µs | Disk, B | Disk, MiB/s | Device write | `log_sync` | Wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Direct | 10,661 | 90.6 | 2,179 | 205 | 963 | 135.7 | 2,745 | 408 | 1.1 | 4 | 472 |
| 2 | Cached | 0 | 16.5 | 79 | 39 | 261 | 128.0 | 2,884 | 419 | 0.4 | 1.2 | 54 |
| 3 | Direct | 0 | 14.4 | 80 | 28 | 281 | 125.8 | 2,872 | 419 | 0.3 | 0.9 | 25 |
| 4 | Cached | 38 | 18.2 | 143 | 46 | 385 | 124.1 | 2,825 | 410 | 0.6 | 1.5 | 3 |
| 5 | Direct | 0 | 15.2 | 66 | 36 | 266 | 125.3 | 2,827 | 412 | 0.4 | 1.1 | 3 |
| 6 | Cached | 0 | 13.9 | 62 | 29 | 253 | 123.6 | 2,876 | 423 | 0.3 | 0.9 | 1 |

Run 1 was the machine's first, and lost 13.5% of its CPU time to the host, and 12 to 28% in its worst seconds. Its p99 stayed above 1 s for 34 s. It is left out below.

## The six worst episodes of each other run

A row is an episode's worst second. Its other columns cover about 1.2 to 2 s around it. The probe's time is its maximum, and `log_sync` and `quorum` are the means of the slowest primary.

| Run | Second | p50 | p99 | Sync probe | Device write | `log_sync` | `quorum` | Disk, MiB/s | Discards, MiB/s | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 | 13 | 29 | 194 | 43 | 0.9 | 2.1 | 23 | 375 | 23 | 1.4 |
| 2 | 79 | 19 | 170 | 99 | 1.0 | 2.0 | 16 | 443 | 29 | 0.0 |
| 2 | 89 | 14 | 133 | 42 | 0.4 | 0.8 | 12 | 391 | 16 | 0.1 |
| 2 | 52 | 50 | 119 | 37 | 2.2 | 5 | 27 | 343 | 0 | 7.8 |
| 2 | 17 | 18 | 88 | 55 | 0.5 | 1.6 | 12 | 433 | 0 | 2.2 |
| 2 | 21 | 19 | 82 | 30 | 0.4 | 1.4 | 9 | 459 | 341 | 3.0 |
| 3 | 44 | 24 | 178 | 65 | 1.4 | 3 | 24 | 348 | 0 | 0.1 |
| 3 | 80 | 64 | 148 | 44 | 2.6 | 8 | 42 | 334 | 10 | 0.1 |
| 3 | 33 | 19 | 74 | 13 | 0.8 | 2.5 | 12 | 327 | 0 | 0.1 |
| 3 | 17 | 13 | 67 | 16 | 0.2 | 0.7 | 5 | 424 | 391 | 0.1 |
| 3 | 70 | 25 | 61 | 21 | 1.1 | 4 | 16 | 293 | 6 | 6.7 |
| 3 | 73 | 21 | 58 | 26 | 1.1 | 2.3 | 14 | 452 | 24 | 0.0 |
| 4 | 58 | 184 | 379 | 115 | 5.1 | 8 | 78 | 355 | 0 | 0.1 |
| 4 | 32 | 22 | 139 | 57 | 1.1 | 3 | 18 | 342 | 0 | 0.1 |
| 4 | 47 | 71 | 122 | 33 | 3.2 | 10 | 37 | 383 | 2 | 0.1 |
| 4 | 51 | 36 | 99 | 32 | 1.9 | 6 | 22 | 373 | 0 | 0.0 |
| 4 | 43 | 24 | 81 | 36 | 1.3 | 4 | 17 | 377 | 0 | 0.1 |
| 4 | 88 | 19 | 78 | 24 | 0.9 | 2.1 | 13 | 406 | 16 | 0.0 |
| 5 | 55 | 15 | 144 | 42 | 0.5 | 1.8 | 19 | 460 | 0 | 0.1 |
| 5 | 38 | 21 | 115 | 58 | 1.0 | 3 | 14 | 322 | 0 | 0.1 |
| 5 | 42 | 23 | 102 | 22 | 1.1 | 2.8 | 16 | 368 | 0 | 0.1 |
| 5 | 79 | 20 | 76 | 44 | 0.9 | 2.4 | 13 | 334 | 26 | 0.1 |
| 5 | 89 | 22 | 76 | 40 | 1.2 | 4 | 16 | 302 | 7 | 0.1 |
| 5 | 13 | 22 | 73 | 24 | 0.6 | 1.7 | 11 | 388 | 5 | 0.1 |
| 6 | 29 | 13 | 138 | 121 | 0.6 | 0.6 | 7 | 673 | 0 | 0.1 |
| 6 | 13 | 23 | 106 | 28 | 0.6 | 1.6 | 14 | 405 | 23 | 0.0 |
| 6 | 84 | 17 | 94 | 46 | 0.7 | 2.0 | 18 | 393 | 18 | 0.1 |
| 6 | 44 | 17 | 86 | 20 | 0.7 | 1.6 | 12 | 438 | 0 | 0.0 |
| 6 | 35 | 18 | 85 | 21 | 0.7 | 1.6 | 11 | 315 | 0 | 0.0 |
| 6 | 75 | 19 | 84 | 28 | 0.7 | 1.6 | 11 | 383 | 18 | 0.1 |

## What they show

**The evidence points to the one disk that all six nodes share.** The sync probe, which shares no code or file with them, took 20 to 121 ms in 28 of the 30 episodes, while the sleep probe never took over 8 ms.
`log_sync` rose on all three primaries together, so no quorum could avoid it. The most frequent wait channels were `__iomap_dio_rw`, `__sync_dirty_buffer` and `submit_bio_wait`, which wait for the device.
Most episodes wrote less than their run's mean, which fits [a device that slows down](disk-priority.md#what-the-episodes-are). One was a burst: second 29 of run 6 wrote 673 MiB/s, of which logs and checkpoints explain only about 480.

| Suspect | Evidence |
|---|---|
| The direct manifest write | The episodes occur with and without it, and the worst was without. A p99 of 66 and 80 against 62, 79 and 143 shows no gain from a revert, and cannot exclude a small one. |
| Garbage collection | No node paused for more than 5 ms in total during an episode. Concurrent marking was not timed. |
| Elections, leader shedding | None in any run's window. |
| An overloaded worker | The mean wait in the mailboxes was at most 0.8 ms in an episode, and 30 to 50% of the CPU time was idle. Single shards were not sampled. |
| File deletion | Only two episodes had discards above their run's mean, and they were among the mildest. |
| Compactions | None ran. They are not needed for an episode. |

Nothing was changed.

## What is still unknown

- Why the device slows down. The probe's times in fast seconds were not printed, and no run had the checkpoints on another disk, so the evidence is a coincidence in time and no controlled experiment.
- Whether runs of 5 minutes, with compactions and a p99 of 217 to 420 ms, have a second cause, and whether they regressed since cf0baf1d, which did not run here.
- Which metadata the waits in `__sync_dirty_buffer` write. A sync of overwritten blocks should need none.
- What wrote the burst in run 6. The kernel's periodic writeback is a guess.
