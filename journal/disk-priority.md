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
refusals, but not the miss. The next step would be to write each value once, with the log as the value store. That
would save up to a third of the bytes, and was not tried.

## What the CPU profile leaves

Of the primary nodes' time, the event loops take 51%, checkpoints 13%, the audit's scans 5%, and reads of the base 4%.
System calls and futexes are 13% of the samples, cache misses in maps and hash indexes 8%, compression 6% and copying
memory 7%. No function of ours is above 3%. A purpose-built outcome table would save about 2%, and was not built,
because the disk binds first.
