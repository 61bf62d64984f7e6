# Figures before deployment version 3

All figures are for the [`freight` workload](../docs/reference/benchmarks.md) with 3 synced replicas and the standby attached at a round trip of
120 ms. Runs are verified unless marked. The virtual machines (AMD EPYC) vary in speed.
[Sizing](../docs/operate/sizing.md) has the runs with more data than memory.

The figures predate the fixes since 148423d, whose [cost](cost-of-version-3.md) was measured only on one machine. They are from development builds, and were published in 169cfd2 (variants),
ff50d72 (change feed), 716f019 (higher rates, and the large run) and 706d822 (the rest).

## One machine

Both sites and the load generator on 32 cores and one disk: 64 shards, 3 primary and 3 standby nodes, no TLS.
The journal has 4d6bfe6's [figures for many nodes](figures-of-4d6bfe6.md).

```sh
plimsoll bench --rate R --duration D --timeout 5s
```

| Offered rate | Commits/s | Misses | p50 | p99 | CPU and bytes written per commit |
|---|---|---|---|---|---|
| 150,000 for 60 s | 150,005 | 0 | 12 ms | 23 ms | 130 µs, 2,897 |
| | 149,987 | 0 | 12 ms | 28 ms | 126 µs, 2,894 |
| The same on a busy host | 150,017 | 177 | 35 ms | 222 ms | 131 µs, 2,722 |
| 150,000 for 5 minutes, one run | 150,006 | 0 | 15 ms | 101 ms | 147 µs, 3,285 |
| 200 at scale 0.01, three runs | | | 1.6-1.8 ms | 4.4-5.0 ms | |

**Over 5 minutes, the targets of 50 ms and 130 µs are missed.** The slow seconds mostly fall into phases in which the disk takes only about 400 MB/s.
That run left 190 bytes of compaction debt per commit.

### Variants

Three alternating runs each, with `--workload W --scale 0.1 --duration 6s --warm-up 2s --timeout 4s`. Times are in ms. The host was busy for `freight-scan`, and for 4d6bfe6's first runs.

| Workload, offered rate | Figure | 4d6bfe6 | Now |
|---|---|---|---|
| `freight-scan`, 40,000 | p50; p99 | 18-32; 36-127 | 19-21; 36-55 |
| `freight-hot`, 2,000 | p50; p99 | 2.6-6.0; 25-4,000 | 2.1-2.3; 11-12 |
| `freight-hot`, 16,000 | Commits/s | 12,058-12,386 | 12,910-13,010 |
| `freight-heavy`, 20,000 | p50; p99 | 10-16; 35-60 | 8.7-9.4; 27-35 |

## Separate machines

8-core machines that were not picked, with TLS, and 2 to 12 generators on machines of their own. Their traffic goes through tunnels
that take about 1.5 cores, and a round trip takes 3 to 5 ms. The **floor** is four round trips and one sync without the database,
on the same machines at the same time. On every generator:

```sh
plimsoll bench --config FILE --rate R --duration D --warm-up 20s --scale S --timeout 5s --floor \
  --namespace NAME --generator-count N --generator-index I
```

### One primary down

150,000 commits/s for 5 minutes on three sets of 6 + 2 machines, with 64 shards, scale 1 and `--check-history`. Times are in ms.
**Only the first set meets the target of a p99 of 50 ms,** and the third also misses that of a lag p99 of 250 ms.

| Commits/s | Misses | p50 | p99 | Lag p99 | Floor's p50, p99 | When idle | 4d6bfe6's p99, misses |
|---|---|---|---|---|---|---|---|
| 150,001 | 0 | 22 | 49.7 | 232 | 11, 23 | 11, 19 | 134, 1,653 |
| 150,008 | 0 | 23 | 57 | 233 | 12, 29 | 12, 23 | 150, 237 |
| 149,996 | 0 | 29 | 68 | 264 | 15, 31 | 13, 29 | 146, 2,260 |

A commit takes 120-125 µs of CPU in the primary, 22-24 in the standby and 27-28 in the generators.

### Where the time goes

`plimsoll_stage_duration_seconds` and the generators' waits in the first run above, in ms per pass. `epoch` and `quorum` are round trips, which include passes of other stages.

| Stage | Wait for | Mean | p50 | p99 |
|---|---|---|---|---|
| `start` | The generator | | 0.7 | 1.9 |
| `client_queue` | The next message to the node | | 0.6 | 1.7 |
| `gateway_mailbox`, `gateway_batch` | A busy gateway, and the rest of its batch | 0.3, 0.2 | 0.1, 0.1 | 2.3, 1.4 |
| `worker_mailbox`, `worker_batch` | A worker likewise | 0.4, 0.4 | 0.2, 0.2 | 2.9, 2.7 |
| `epoch` | A fetch | 5.8 | 5.4 | 15 |
| `proposal` | The next Raft entry | 1.3 | 1.3 | 4.5 |
| `peer_queue` | The write to a peer's socket | 0.7 | 0.6 | 3.1 |
| `log_sync` | A synced write | 0.8 | 0.6 | 4.5 |
| `quorum` | A majority's acknowledgment | 7.2 | 6.7 | 21 |
| `reply` | The next message to the client | 0.7 | 0.6 | 3.1 |
| `lock_wait` | Another transaction, in 3% of commits | 5.6 | 5.1 | 23 |
| `disk_read` | A row that is not cached, in 2% | 1.1 | 0.8 | 7.1 |

Of an `update_status`'s **median** of 22 ms, the quorum takes 7, the queues for batches 4, and the event loops 2. The other 9 ms are not timed, and are mostly the client's two round trips.
Of its **p99** of 49 ms, the floor explains 23. In traces, half of the event loops' long passes was [preemption by the kernel](thread-preemption.md).

### Faults

150,000 commits/s on 6 + 2 machines, with `--check-history`. No history had a violation. The last three faults shared one run, which missed 18 transactions on hot rows during the partition. The other runs had no miss.

| Fault | Longest stall in ms | One generator's worst second's p99 in ms |
|---|---|---|
| `SIGKILL` of node 1, three runs | 90, 92, 127 | 131, 229, 151 |
| Node 1 paused for 5 s, three runs | 440, 477, 485 | 647, 1,212, 655; the slowest transaction took 1,333 |
| A primary cut off for 5 s | 459 | 983 |
| 30 ms added to a primary's packets for 12 s | 186 | 217 |
| Power loss on a primary, unsynced writes dropped | 380 | 581 |

With a standby node down for 5 s, the lag of three runs peaked at 6.5 to 6.9 s, below the 8 s at which writes stop. Their worst seconds had a p99 of 64, 136 and 252 ms, and the last run had 14 misses.

### Change feed

150,000 commits/s for 40 s on 6 + 2 machines, with `--feed primary --feed-consumers 4`, in five verified runs. **One misses the target of a p99 delay of 500 ms, and four that of a lag of 250 ms.**
Leaderships moved in those four. In the first, the host took 1.4 cores from one primary.

| Delay p50, p99 | Lag p50, p99 | Commit p99 | Misses |
|---|---|---|---|
| 500, 2,540 | 232, 688 | 293 | 2,022 |
| 234, 494 | 134, 379 | 58 | 0 |
| 228, 481 | 130, 348 | 63 | 0 |
| 211, 473 | 121, 350 | 45 | 0 |
| 217, 297 | 124, 172 | 48 | 0 |

In three further pairs of runs, the consumers added 3 to 5% to the nodes' CPU time. `plimsoll watch | wc` keeps up with that rate on 1.1 cores.

### Higher rates

All machines are up, and each run lasts 60 s. **The last run misses the targets for 1,000,000 commits/s,** a p99 of 250 ms and a lag of 1 s,
because one standby node received too slowly for a while.

| Primary + standby | Offered rate | Commits/s | Misses | p50 | p99 | Lag p99 | Floor's p99 |
|---|---|---|---|---|---|---|---|
| 6 + 2 | 300,000 | 300,135 | 0.02% | 39 | 116 | 481 | 40 |
| | | 299,946 | 0.02% | 40 | 126 | 569 | 29 |
| | | 299,961 | 0.03% | 40 | 146 | 733 | 38 |
| 36 + 12, 288 shards, scale 6 | 1,000,000 | 999,661 | 0.04% | 63 | 162 | 758 | 69 |
| | | 998,455 | 0.13% | 75 | 502 | 5,276 | 100 |

In unverified runs, 6 + 2 machines saturated at 363,000 commits/s, and kept 92% of that for a minute at 3.6 times the load.

## The large run

Each cell has one verified run on each of two sets of machines. The added compactions wrote their 105 MB/s, but read only half as much as real ones.

| Run | Commits/s | p50 in ms | p99 in ms | Misses |
|---|---|---|---|---|
| Large | 150,001; 149,994 | 28; 31 | 69; 76 | 0 |
| Large, with a primary killed after 60 s | 149,995; 149,992 | 29; 32 | 78; 82 | 0 |
| Scale 1 with default memory, for 60 s | 150,025; 150,004 | 20; 20 | 38; 37 | 0 |

**That is 1.4 to 1.5 times the in-memory p50 and 1.8 to 2.1 times its p99, and the target is 1.3.** On a third set, the initial load failed because a shard stayed throttled.

Operations were measured at `--scale 11` with `cache = "110MB"`, unverified. The median second's p99 rose from 90 ms to 113 ms during `verify`,
125 ms during `backup`, and 124 ms while a machine was replaced, in the worse of two runs. One replacement caused 7 misses.
