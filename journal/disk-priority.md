# Giving the log priority on the disk

## Problem

At 150,000 commits/s on one machine, nearly every run of 60 s had one episode of 4 to 10 s with slow log writes.
The p99 was 35 ms around it, and 80 ms to over 5 s for the whole run. [The earlier guess](performance.md#runs-of-60-s)
was that the host slows any writer down from time to time.

All runs are `plimsoll bench --rate 150000 --timeout 5s` on an otherwise idle 32-core virtual machine. Each group of
runs had a fresh machine.

## What the episodes are

- **Not every writer sees them.** Four threads wrote 256 KiB with `O_DIRECT` and `fdatasync` at 440 MB/s in total,
  the rate of the benchmark. In six runs of 60 s, on new and on reused space, no write took more than 14 ms.
- **They are in the device.** Six of six benchmark runs had one. The kernel's counters show the mean time of a write
  request rising from 0.2 ms to 4-38 ms over several seconds, while the throughput stays at 300-440 MB/s. The blocked
  threads were in writes and flushes, not in locks of the file system. Discards ran at the same rate before and after.

So the disk, which otherwise takes about 740 MB/s, takes less than we write for some seconds. Why it does so for
this mix of requests and not for the probe is still unknown. But the logs alone are only 225 MB/s. The rest is
checkpoints, for which nobody waits.

## Attempts

| Version | Warm-up | p99 of each run | What the slow seconds were |
|---|---|---|---|
| No priority | 4 s | 82, 125, 2,056* ms | The episode |
| A. Checkpoints slow down while log writes are slow | 4 s | 106, 119, 189 ms | The episode fell to 60-100 ms. Then all delayed checkpoints ran at once, at 700-870 MB/s, with 250-540 ms. |
| B. And one running checkpoint per worker, spaced by its size | 10 s | 49, 401, 1,737* ms | In the second run, pacing stopped 7 s into the episode. I assumed the memory limit of 75%. |
| C. And pacing until the deltas use 90% of their budget | 10 s | 51, 60, 1,196* ms | Two to five seconds of 60-120 ms, with checkpoints stopped |

\* The first heavy run on a fresh machine. Its CPUs waited 85 to 177 s in total for the host, against 2 to 22 s in the
others. The likely cause is that the host backs memory at its first touch. In that state the pacer takes the stalls
for a slow disk, and does not help.

The pacer halves the rate every 40 ms in which the log spent a tenth of its time beyond the expected latency, and
raises it gradually otherwise. A fixed rate limit was not tried: the right value depends on the disk and the load.
Kernel I/O priorities were not tried either, because this device's queue is deeper than the load, so the scheduler
holds nothing back.

A disk can also be slow for good. After 12 s of congestion the pacer stops, since starved checkpoints would turn
latency into refused writes.

## Compactions

Up to four compactions per node ran at full speed. They now share a rate that pays the node's estimated debt in 60 s.
This came with B, and was not timed by itself. It cannot create bandwidth: in a run of 220 s at 150,000 commits/s,
compactions and an episode together exceeded the disk after 200 s, and 106,000 of 33 million transactions were
refused or late.

## A lower median leaves room for the tail

The event loops were only 35-55% busy, yet the median was 23 ms: a commit makes about twenty hops, each of which
waits for the next batch. Single runs of 12 s on one machine, whose CPU figures are high because they include the
checkpoints of the bulk load:

| Change | p50 | p99 | CPU per commit |
|---|---|---|---|
| None: batches 1 ms apart | 25.5 ms | 120 ms | 134 µs |
| 0.5 ms (kept) | 19.1 ms | 52 ms | 140 µs |
| 0.25 ms | 15.3 ms | 34 ms | 145 µs |
| Two Raft entries in flight | 21.1 ms | 39 ms | 138 µs |
| Both 0.5 ms and two entries | 17.8 ms | 39 ms | 145 µs |
| `GOMAXPROCS` 15 instead of 9 per primary node | 22.0 ms | 40 ms | 142 µs |

The machine was still settling during the first two rows, so their p99 says little. The median is traded against CPU
almost linearly, and 0.5 ms is the point nearest to both targets.

## The result

Checkpoints and scans also yield their processor every 256 rows now, since Go preempts only after 10 ms. That was not
timed by itself. With it and batches 0.5 ms apart, three runs on `a7c1423` had a p99 of 76, 89 and 218 ms at 134-139 µs, on
a machine whose CPUs waited 11 to 49 s for their host. That is no better than C, whose two quiet runs waited 2 and 4 s, and it
costs 12 µs more, which includes other changes of the same hour. So the pacer removed the episodes of seconds and their
refusals, but not the miss. Writing each value once has [an entry of its own](value-log.md).

## A shorter log

With a sample of the disk's counters every second, the episodes turned out to start 35 s apart. That is the period
with which Linux writes back a file's dirty pages. My explanation, which a guest cannot check, is that the host caches
the virtual disk, and slows the writer once too many distinct blocks are dirty. Blocks that are overwritten within
the period then count only once, and a local cluster retained 2 GiB of log, so it recycled a segment after 33 s.

Runs of 60 s without the verifier, in rotation. The first two rows had one machine, the others a second.

| Variant | p99 of each run | CPU per commit |
|---|---|---|
| 2 GiB of log | 59, 45, 42 ms | 127, 128, 134 µs |
| No file is ever deleted, so there are no discards | 35, 614 ms | 131, 131 µs |
| 2 GiB of log | 39, 416, 741 ms | 129, 124, 130 µs |
| **1 GiB, the default of a node**, built with a CPU profile (`-pgo`) | 37, 34, 82 ms | 130, 129, 128 µs |
| 256 MiB, so only the unreleased 20 s | 34, 34, 1,139 ms | 130, 129, 133 µs |

Discards are not the cause. 1 GiB is better than 2 GiB in every round, and local clusters now use it. It does not remove
the episodes: in the last round all three variants had them. Profile-guided optimization gained at most 1%, since
the time goes to cache misses and system calls, and was dropped.

## Where the disk's limit is

Single verified runs with 1 GiB of log. Stalls begin at about 450-500 MB/s, although the disk takes 900 MB/s for a few seconds.

| Offered | Duration | Disk | p99 | Misses |
|---|---|---|---|---|
| 170,000 | 60 s | 500 MB/s | 1.7 s | 0.03% |
| 190,000 | 60 s | 535 MB/s | over 5 s | 2.3% |
| 110,000 | 300 s | 340 MB/s, and about 490 once compactions run | 257 ms; 25-40 ms in the seconds before them | 0.002% |
| 130,000 | 300 s | 400 MB/s, and 550 or more with compactions | over 5 s | 2.0% |

The final code met 100,000 for 300 s with a p99 of 30 ms, and 150,000 for 60 s in two of three runs. In the third, a stall
outlasted the pacer's 12 s, the device then took 15-50 ms per write at 360-500 MB/s, and 2% of the transactions missed.

The runs at 170,000, 190,000 and 110,000 came after 80 GB of the machine's memory had been touched once, to rule out that the
host backs new page cache too slowly. The stalls remained.

## What the CPU profile leaves

Of the primary nodes' time, the event loops take 51%, checkpoints 13%, the audit's scans 5%, and reads of the base 4%.
System calls and futexes are 13% of the samples, cache misses in maps and hash indexes 8%, compression 6% and copying
memory 7%. No function of ours is above 3%.

## Compactions below checkpoints

Checkpoints, compactions and full copies shared one rate and one queue. So a slow disk delayed checkpoints as much as merges, and full deltas then released all of them at once.
Compactions and copies now have a second rate. It rises only while the first delays nothing, and its floor follows the tree's own urgency: from 28 recent runs to the stall at 48.

That exposed a wrong signal. On a busy node with a healthy disk, one log write in twenty takes over 2.5 ms because its thread waits for a core, and a few of those made an interval congested.
A replacement copied 240 MB/s for 10 s and then 60 MB/s, and its compactions sat at the minimum of 4 MB/s. A congested device slows most writes, so the pacer now requires that, or a stall that lasts.

Replicas that serve no reads now write their tables past the page cache even if the data fits in memory. That was not timed by itself.

`bench --rate 150000 --duration 300s` on 32 cores, verified, in bytes per commit for all four copies:

| | Logs | Checkpoints | Compactions | In all | Debt that is due | Unmerged runs | p99 | Misses |
|---|---|---|---|---|---|---|---|---|
| Before | 1,622 | About 1,400 | About 500 | 3,507 | 118 | | Over 5 s, on a starved machine | A third |
| Two rates, the earlier signal | 1,572 | 1,246 | 259 | 3,086 | 411 | 694 | 362 ms | 356 |
| The corrected signal, and direct writes | 1,609 | 1,247 | 420 | 3,285 | 190 | 535 | 101 ms | 0 |

Each is a single run, with the day's other changes. In the last, the mean time of a write rose from 0.2 to 0.7-1.0 ms in five phases. Their worst second had a p99 of 454 ms, and none
became seconds of refusals. The rate at which debt stays flat was not measured. By calculation, four aged copies write 8,400 B per commit, so this disk's 450 MB/s would carry 54,000 a second.

On separate machines in the large run, the pacer still held a node's own merges at 4 to 10 MB/s for a minute. At full size they would then run at their floor, so that now rises to full speed before the upper runs reach 19% of the bottoms.

The compactions' smaller part is deferred, not saved. One copy of a checkpoint is 255 B of rows, 35 B of outcomes and 16 B of key lists. About 200 B of the rows and 18 of the 21 B of an outcome are random, and
[no codec](partitioned-tiers.md#faster-merges) saves more than 8%. A log's copy is 361 B of entries, 9 B of sector trailers and 23 B of padding. So two writes of four copies cannot go much below 2,700 B, and the target of
well under 3,000 B with compactions is out of reach. Checkpoints three times as far apart would save overwritten rows, but triple the replay after a restart.
