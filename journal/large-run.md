# The large run

## Problem

Every earlier figure at 150,000 commits/s was from data that fits in memory. With `--scale 28`, 14 GB per node and
`budgets.memory = "4GiB"`, 4d6bfe6 committed 141,545 a second at a p50 of 297 ms and a p99 of 5.6 s, with 5.6% misses.

All runs here are on 6 primary, 2 standby and 2 generator 8-core virtual machines with TLS and 120 ms between the sites.
The machines differ between groups of runs, and each row is a single run.

## First step: no misses

[Pins on disk](pinned-snapshots.md), the [reserve](memory-reserve.md) and the [row cache](row-cache.md), still on Pebble's
levels, with the page cache limited by a file on tmpfs. In 100 s with the audit running there was no miss. The median second had a
p50 of 68 ms and a p99 of 174 ms, and the worst a p99 of 619 ms. The final verification was skipped.

The worst seconds came every 10 s, when the hot set moves, and I took them for cold accounts. They were the generator's:
it computed the weights of 2.8 million accounts at the first draw of each phase, and stopped for 300 ms. It now computes them a phase
ahead, with the same draws. 4d6bfe6's figures include that stall.

## Second step: tiers, capped caches and aged compactions

With [partitioned tiers](partitioned-tiers.md), `budgets.cache = "270MB"`, direct reads, and the aging benchmark beside each node. There
was no miss in 50 s. The median second had a p50 of 71 ms and a p99 of 201 ms, against 35 and 79 ms at scale 1.

| Finding | Change | Its own effect |
|---|---|---|
| Writing tables through the page cache took 4.7 ms of CPU per MB, for pages that direct reads never use | Direct writes | The aging benchmark's system time fell from 4.2 and 4.4 s to 2.7 and 3.1 s |
| A lookup took 10 ms at the median and 157 ms at the p99. The read queue's timer was polled late, and a counter took a round per operand. | Both fixed in the lookup path | 4.4 and 37 ms in the next run, with all other changes |
| The sorted load was compacted once, and left 1 to 4.6 GB of debt | Ascending loads start partitions | 0.1 GB compacted instead of 10 |
| With all nodes near 80% busy, one node shed 78 leaderships in 130 s | A hold-down | At most one per node in the later run with a kill |
| The load was refused at 75% of the deltas' budget, which is where checkpoints began to hurry | The interval shrinks gradually from 50% | Not timed by itself. The load took 245 s before and 220 s in the end. |

After a kill, one generator fell to a fifth of its rate for good. That was a quadratic scan of waiting reads in the client.

## Third step: verified runs

Commit 6acf045. The figures are in [the sizing guide](../docs/operate/sizing.md#the-large-run): 150,007 a second without a miss at a p50 of 45 ms
and a p99 of 158 ms. That is 1.4 and 1.8 times scale 1, where the target is 1.3. Each configuration ran once, not three times, and neither
4d6bfe6 nor b3ff392 ran on these machines.

Mean times of the stages show where the 13 ms are. One lookup is about half, and the rest is that everything waits longer for a core.

| Stage, ms | Scale 1, on the second step's machines | Large |
|---|---|---|
| Lookup, and its count per commit | 1.8, 0.05 | 6.7, 0.93 |
| Quorum | 10.0 | 12.0 |
| Epoch fetch | 7.8 | 10.9 |
| A worker's batch | 0.9 | 1.4 |

An idle disk answers in 0.1 ms. By my reading of the code, a lookup takes 6.7 because it passes a job, the read queue and the worker's mailbox, each of which waits for a processor.
Starting reads from the worker's own loop would remove two of those waits, and was not built.

The run with a kill had the slowest machines, whose p50 was 65 to 72 ms before the kill. The five survivors kept up for 50 s at 85 to 100 ms. Then
two of them refused requests as overloaded, and 67,192 transactions missed. I took no profile there.

One aging process wrote only 60 to 90 MB/s on the busy nodes, estimated from its rounds. The instructions now use three.

## A refill that the disk pacer throttled

A replaced node copied 150 MB/s for 15 s, and 30 MB/s once its first replicas wrote a log. Its disk was healthy: log writes took 0.55 ms on
average and 2.5 ms at the p99. But the [pacer](disk-priority.md) halved its rate for a single write of 5 ms. A simulation with the measured
latencies gave 5 MiB/s. With a margin of 2 ms and a quarter of the interval, it gives over 200, and still reacts to a disk that always takes 4 ms.
The refill was not run again.

The pacer's lowest rate now also rises gradually with the deltas' fullness, where it jumped to full speed at 90% or after 12 s. That has only a unit test:
no later run met a slow phase of the disk.

## Bytes per commit on one machine

The target needs well under 3,000 B with compactions, and 4d6bfe6 wrote 4,044 B. The one run of 5 minutes wrote 3,507 B and left 118 B of debt per commit.
Its CPUs waited 1,727 s for their host, so it reached only 100,574 commits/s with a third missed, and says nothing about latency. The rate at which debt stays flat was not measured.

| Part, all four copies | Bytes | What was tried |
|---|---|---|
| Logs | 1,622 | See below |
| Checkpoints, with outcomes and key lists | About 1,400 | Packed outcomes take 21 B instead of 32, which saves about 80 B. Key lists are about 70 B. |
| Compactions | About 500 | The tiers; about 1,200 before |

One copy of a commit's records has 697 B, of which about 210 B are random bytes of values. Recompressing a real log:

| Compression | Bytes per commit and copy |
|---|---|
| Each entry by itself, as today | 361 |
| Each entry with a dictionary of 4, 16 or 60 KiB of earlier entries | 359, 353, 351, at 50% more CPU |
| The whole log as one stream, which bounds what compressing a frame could give | 313 |

I had expected a dictionary to save a quarter. Compressed frames would save at most 150 B in all, and a catch-up would decompress every shard's entries to
read one shard's, so neither was built. The logs and checkpoints alone are 3,000 B. Only [writing each value once](value-log.md) gets well below that.

## Latency during operations, by generator

Operations in turn on machines C, at `--scale 11` with `cache = "110MB"`, not verified. Latencies are those of the median second, for each
generator. All misses were in the lock queue of the hottest row.

| During | p50 | p99 | Misses |
|---|---|---|---|
| Nothing | 32, 35 ms | 104, 104 ms | 0 |
| `verify` | 43, 48 ms | 121, 127 ms | 0 |
| 38 s of a `backup` on the second generator's machine | 43, 59 ms | 138, 252 ms | 38 |
| 20 s with a primary killed | 52, 57 ms | 141, 145 ms | 0 |
| 70 s of its replacement | 47, 52 ms | 130, 136 ms | 66 |

## Fourth step: lookups on the loop, and compactions in the node's process

Runs here are at `--scale 11` with `cache = "110MB"`, not verified, and latencies are those of the median second.

The aged load had been three processes, each with a scheduler of its own and a locked thread that made every yield a context switch. It now runs inside the node's
process, where it has the core limit and the collector of real compactions. It reaches its 105 MB/s, at 0.95 cores, but reads only half as much as real merges do.
With that and [lookups on the loop](cold-lookups.md#on-the-workers-loop), a run of 40 s had a p50 of 29.9 ms and a p99 of 78, against 23.6 and 52 at scale 1: 1.27 and 1.5 times.
**A later run of 110 s had 36.6 and 90 ms against 21.9 and 47: 1.7 and 1.9 times.** Its lookups took 2.3 ms, but a quorum took 11.2 ms instead of 6.6 and an epoch fetch 12.1 instead of 6.9. So what remains
is that every round trip between the machines slows down while they read and write 400 MB/s. That run's aged load had smaller replicas, and its machines lost up to 0.8 cores to their hosts.

Two runs changed their variants every 12 s and at random every second. The standard error of the second is 1.3% for the p50 and 3.7% for the p99.

| Variant | p50 | p99 |
|---|---|---|
| No aged load | -17%; -15% | -21%; -8% |
| The aged load in a process of class `SCHED_IDLE`, where it reached two thirds of its rate | -7% | -7% |
| Jobs sleep after a yield that took over 0.3 ms | +2% | -5% |
| Jobs yield every 0.1 ms instead of 0.5 | 0% | +3% |
| Jobs limited to 1.3 cores instead of 2 | -1% | -2% |
| Workers only collect reads, and the queue's goroutine submits | 0% | +2% |
| `io_submit` without telling the scheduler | +1% | -6% |
| Reads submitted every 0.8 ms instead of 0.3 | +2% | +2% |

None was kept. I had expected a lower priority to remove most of the compactions' cost, but even the idle class gained only what it left undone. So the cost is probably
in what priorities do not reach: sibling hardware threads, and the host's handling of disk and network. The first run's larger p99 effect included a fault of the load, whose generator
computed for 10 ms without yielding.

The second run was 15% slower at the p50 and 33% at the p99 after its first 50 s. The node's own merges began then, and two machines lost 0.7 cores to their hosts. I did not separate the two.

| During | p50 | p99 | Misses |
|---|---|---|---|
| Nothing | 36, 34 ms | 90, 86 ms | 0 |
| 23 s of `verify` | 42, 42 ms | 113, 112 ms | 0 |
| 28 s of a `backup` at 175 MB/s on the second generator's machine | 32, 36 ms | 99, 125 ms | 0 |
| 15 s with a primary killed | 36, 43 ms | 101, 160 ms | 0 |
| 70 s of its replacement | 35, 35 ms | 105, 105 ms | 0 |

A second run, with the [corrected pacer](disk-priority.md#compactions-below-checkpoints), had a p99 of 90 ms, then 99 during a `verify` that finished in 32 s, 125 during the `backup` and 124 during the replacement.
That copied 150 MB/s for 15 s and then 75 to 95, where the first run had copied 240 for 10 s and then 60. Both average about 100 MB/s, which is under half of what the machine received at its best.

**That replacement caused 7 misses.** For 4 s the gateways of the new node and of one source throttled a shard, while that source sent it the logs of two copied shards. One connection carries about 55 MB/s here,
so my reading is that the catch-up queued ahead of the prepares. It is not confirmed.

A leader now reads 256 KiB for a lagging follower, and no more until that is acknowledged, where 4 MiB could be in flight. Twice what the group proposes meanwhile is added, so that a distant follower still gains,
and the wait ends after 200 ms, because only a further message reveals a loss. I did not move the entries to the bulk lane: Raft rejects those that overtake each other when the follower changes back.

| At scale 1, two unverified runs each, with the [other changes](standby-lag.md#on-separate-machines) of that binary | Before | After |
|---|---|---|
| Worst second's p99 from the replacement's start | 1,524, 108 ms | 94, 214 ms |
| Until the node was ready | 16, 9 s | 10, 8 s |
| Misses | 0, 0 | 0, 0 |

That is too few runs to show a gain, and the large run was not repeated. In `drill lagging-replica --rate 20000 --duration 10s` on four cores, one run each, the catch-up took 4.7 s for 129 MB of missed log before, and 6.7 s for 180 MB after.

## Bulk loads

With 4 GiB the deltas bound a sorted load at 0.74 to 0.85 million rows a second, because a commit stays in memory for 7.5 s, five of them for open snapshots. With the default of 16 GiB nothing was refused, and
one generator held a flat 0.68 million and the other 0.45 to 0.6, which is about 175 MB of rows a second on every node. The nodes were half idle and wrote 145 MB/s, so the bound was then
the generators' 32 batches in flight or their connections. The slower one's last shards took 0.14 million a second, which brought the whole load down to 0.76.

Ingesting tables was not built. The change feed, the standby and a rollback all read commits from the log, so a table would have to pass through it anyway. That would save the checkpoint's quarter of the CPU time, and no byte.
