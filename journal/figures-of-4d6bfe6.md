# Performance figures of 4d6bfe6

All figures are for the [`freight` workload](../docs/reference/benchmarks.md) with 3 synced replicas, the standby attached at a
round trip of 120 ms, and the verifier on. They come from virtual machines with AMD EPYC processors, whose speed
varies between runs. Recovery times are in [drills](drill-results.md), single operations in
[operation costs](operation-costs.md).

## One machine

Both sites and the load generator on 32 otherwise idle cores and one disk: 64 shards, 3 primary and 3 standby
nodes, no TLS. Every run verified. The first two rows ran alternately.

```sh
plimsoll bench --workload freight --rate 150000 --duration 60s --timeout 5s
```

| Offered rate | Runs | Commits/s | Misses | p50 | p99 of each run | Lag p99 | CPU per commit |
|---|---|---|---|---|---|---|---|
| 150,000 for 60 s | 3 | 150,006, 150,002, 145,168 | 0, 0, 2.1% | 15-20 ms | 35 ms, 35 ms, over 5 s | 156, 154, 1,909 ms | 131, 127, 133 µs |
| The same at commit b3ff392 | 3 | 109,856-122,916 | 17-27% | 2.0-2.7 s | over 5 s | 778-934 ms | 212-233 µs |
| 170,000 for 60 s | 1 | 170,059 | 0.03% | 27 ms | 1.7 s | 1.6 s | 128 µs |
| 100,000 for 5 minutes | 1 | 100,000 | 0 | 12 ms | 30 ms | 152 ms | 165 µs |
| 110,000 for 5 minutes | 1 | 109,982 | 0.002% | 14 ms | 257 ms | 684 ms | 162 µs |
| 130,000 for 5 minutes | 1 | 127,183 | 2.0% | 18 ms | over 5 s | 1.5 s | 154 µs |
| 80,000 for 10 minutes | 1 | 80,001 | 0 | 13 ms | 42 ms | 170 ms | 209 µs |

**The headline rate, with compactions, is 100,000 commits/s, which misses the target of 150,000.** A run of 60 s has checkpoints,
but ends before the first compaction, which comes after two to three minutes. **Such a run meets 150,000 in two of three cases.**

The disk binds. Above about 450 MB/s it stalls for 5 to 25 s at a time, and when that happens depends on the machine's host.
Checkpoints wait for up to 12 s of it. The first heavy run on a new virtual machine can have a p99 of 1-2 s, so an untimed run
came before the first two rows. The 10-minute run has a rate whose data fits on the 80 GB that were free:

| One run each | Transactions | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 80,000 commits/s for 10 minutes | One shard | 13 ms | 41 ms | 293 ms |
| | Across shards | 12 ms | 44 ms | 315 ms |
| 150,000 for 20 s, with `--kill-node-at 10s` | One shard | 19 ms | 207 ms | 377 ms |
| | Across shards | 18 ms | 216 ms | 401 ms |

The kill stalled shards for 192 ms, and no transaction failed.

### Where a commit's cost goes

| Resource | Per commit | At 150,000/s | Machine's limit | Rate at that limit |
|---|---|---|---|---|
| CPU, before compactions | 131 µs | 20 cores | 32 cores | 245,000/s |
| Disk, before compactions | 2,950 B | 440 MB/s | About 450 MB/s without stalls; 900 for seconds | 150,000/s |
| Disk, over 10 minutes | 4,530 B | 680 MB/s | The same | 100,000/s |
| Disk flushes, which commits share | | 4,100/s | 14,000/s | Does not bind |
| Link between the sites (calculated) | 350 B | 53 MB/s | Loopback | Does not bind |
| Memory for deltas, per primary node | | 1.3 GB; 2.3 GB after a stall | 3.1 GB of the default budget | Does not bind |

About 1,650 B are the four logs and 1,200 B the four checkpoints, both compressed; the workload's values alone are about
1,000 B of each. Compactions add the rest. [Leaving the values in the log](value-log.md) saves 30% of the bytes,
but makes scans six times slower.

| Stage | CPU per commit |
|---|---|
| Load generator and client | 14 µs |
| Primary, three replicas: over half in the event loops, a ninth in checkpoints | 95 µs |
| Standby | 19 µs |
| Link emulator | 3 µs |

The goal is 130 µs. A commit costs more at lower rates, where batches are smaller, and with compactions.

### TLS

Three alternating runs each of `plimsoll bench --rate 150000 --duration 15s --timeout 5s`, with and without `--tls`, and
with batches 1 ms apart:

| | CPU per commit | p50 | p99 |
|---|---|---|---|
| Without TLS | 133, 134, 148 µs | 20, 20, 35 ms | 39, 40, 175 ms |
| With TLS | 137, 138, 139 µs | 21, 23, 26 ms | 40, 69, 258 ms |

TLS sustains the same rate. Its median costs 5 µs more per commit, or 3.5%, which is within the spread of the runs.

### Light load

Three runs of `plimsoll bench --rate 200 --duration 8s --warm-up 2s --scale 0.01`. **Both targets are missed.** One
replicated sync and the crossings between processes already take 1 ms on this machine
([account](latency.md)).

| p50 | All | One-shot | Interactive | Target |
|---|---|---|---|---|
| One shard | 2.1 ms | 1.7-1.8 ms | 2.2 ms | 1 ms |
| Across shards | 2.4-2.5 ms | 2.2-2.3 ms | 2.9 ms | 1.5 ms |

These figures depend on the machine's host: the one-shard p50 was 1.8-3.0 ms at other times, and 4-7 ms while
the CPUs waited for it. Prototypes with polling threads and a client protocol other than gRPC together saved 29-45%,
used 16 cores, and missed both targets too.

Under load, nodes start a batch at most every 0.5 ms, which trades latency for CPU.

### Contention

Three runs of `go test ./client -run '^$' -bench 'HotRow|HotCounter' -benchtime 3s`:

| Operation | Per second | Goal |
|---|---|---|
| Interactive updates of one row | 844-935 | 2,000 |
| The same with `ReadPendingWrites` | 1,685-1,760 | |
| `Add`s to one account | 273,000-318,000 | 100,000 |

By default an update reads only committed data, so it waits for its predecessor's replication. **That misses the
goal**, and so does the same benchmark on tmpfs ([attempts](hot-rows.md#7-can-a-default-turn-be-shorter)).

`plimsoll bench --workload freight-hot --scale 0.1 --rate R --duration 10s --warm-up 6s --timeout 4s`, three runs at 64,000
and one at the other rates. Goodput keeps rising. Transactions beyond the capacity of the hottest rows fail, most of them
at once with [`ErrThrottled`](../docs/develop/client-guide.md#hot-rows), and the other rows are not held up:

| Offered | 2,000 | 4,000 | 16,000 | 64,000 |
|---|---|---|---|---|
| Commits/s | 1,977 | 3,664 | 12,166 | 33,920, 38,745, 39,730 |
| p50 on one shard | 2.9 ms | 4.2 ms | 9.6 ms | 163, 22, 16 ms |
| p50 across shards | 11 ms | 342 ms | Most fail | Most fail |

A cross-shard transaction of this workload locks two to five accounts, and leaves the first ones idle while it queues for the next.

### Many nodes

Single runs of `plimsoll local up --primary-nodes P --standby-nodes S --shards N`, with `--memory 512MiB` except in the
first row, and then `plimsoll bench --dir DIR --rate 1000 --duration 8s --warm-up 2s --scale 0.01 --kill-node-at 4s`.
No transaction failed.

| Nodes | Shards | Start | Idle memory | Stall after the kill |
|---|---|---|---|---|
| 3 + 3 | 64 | 1.0 s | 0.6 GB | 31 ms |
| 18 + 6 | 256 | 1.4 s | 1.9 GB | 32 ms |
| 36 + 12 | 512 | 2.4 s | 4.4 GB | 69 ms |
| 75 + 25 | 1,024 | 7.3 s | 10.4 GB | 392 ms |

Connections grow with the square of the node count: 100 nodes hold 37,000 sockets in all.

## Separate machines

8-core virtual machines with TLS, 120 ms between the sites, and 2 to 12 generators on machines of their own. Each row
is one verified run. On every generator:

```sh
plimsoll bench --config FILE --rate R --duration D --scale S --timeout 5s --namespace NAME --generator-count N --generator-index I
```

These machines differ in speed by up to 2.5 times, and some lose a quarter of their time to their host. Their traffic
goes through tunnels that take 1.4 cores at the peak. A round trip takes 2 ms when idle, 2-6 ms under load with a
p99 of 6-15 ms, and 13 ms on 48 overloaded machines. A transaction needs up to five. The
[journal](separate-machines.md) has the experiments.

### 150,000 commits/s on 6 + 2 machines

**The rate is sustained, also with one primary down, but the p99 misses its target of 50 ms.** The lag's p99 meets its
250 ms only with all machines up. Each run lasted 5 minutes, with 64 shards at scale 1, on machines that were not picked.

| Machines | Commits/s | Misses | p50 | p99 | Lag p50 | Lag p99 | Longest stall |
|---|---|---|---|---|---|---|---|
| All up | 150,019 | 0 | 28 ms | 75 ms | 154 ms | 248 ms | 104 ms |
| One primary down | 150,004 | 1,748 | 40 ms | 186 ms | 176 ms | 446 ms | 288 ms |

With one down, the median second has a p99 of 99 ms, and two episodes of 3 and 5 s reached 2.3 and 3.5 s. On another set
of machines, all up, short runs had a p99 of 95-113 ms in the median second.

Measured by the host, tunnels included, the five busiest primaries were at 77-81% of their 8 cores in both runs.
Inside a machine, a primary node uses 2.9-4.0 cores with all up, and a standby node 1.5-2.1.

### Faults at that load

Five runs with `--check-history --timeout 15s` on 6 + 2 machines that were mostly not picked. No history had a violation.
They predate [leader shedding](../docs/internals/architecture.md#hot-shards-and-slow-nodes). The two rows marked * are from later runs, not verified.
The stall is the longest that the first generator saw. Its target is 500 ms for a kill and 1.5 s for a pause, a partition or a power loss.

| Fault | Stall | Other effects |
|---|---|---|
| `SIGKILL` of the control leader | 215 ms | |
| Power loss on one primary, unsynced writes dropped | 450 ms | |
| `SIGKILL` of another primary, five runs* | 215-379 ms | |
| Its return after 8 s, one run* | 155 ms | p99 of at most 126 ms |
| A pause of 5 s | 404 ms | |
| A primary cannot send for 5 s | 544 ms | |
| A primary cannot receive for 5 s | 903 ms | p99 of 1-6 s for 12 s |
| Clock jumps of an hour, both ways, in both sites | None | All faults so far: 149 misses in 25 million |
| A primary is destroyed | 601 ms | p99 of 1-4 s for 15 s; 6,000 misses |
| An empty machine replaces it | 341 ms | 1.7 GB copied in 23 s |
| A primary's disk capped at 20 MiB/s for 15 s | 415 ms | The node hands over its leaderships |
| A standby's disk capped likewise | 3.9 s | Writes are slowed and then stop; the lag is normal 2 s after the cap ends |
| 0.1% and 1% packet loss between the sites | None | Lag of 150-420 and 210-340 ms |
| Power loss on all eight for 6 s | 10.1 s | Commits resume 4 s after the restart, and the backlog takes 15 s more |
| Primary site killed, `promote --force`, `rejoin`, `switchover` | 955 ms at the promotion | The command took 96 ms. All 304,035 lost commits, from a lag of 2 s, were in the reconciliation log. |

After that promotion, two machines served the whole load across the link. They committed about 110,000 a second and
refused the rest, and the last requests of the run waited up to 8 s.

### Scale-out

**48 machines sustain 997,500 of 1,000,000 offered commits/s for 60 s, but with a p99 of seconds. The headline rate, with a p99
within 50 ms, does not grow on this network.** The runs lasted 60 s unless noted. The 12 + 4 row and the third column predate leader shedding.

| Primary + standby | Shards | Highest rate tried with p99 within 50 ms | Highest sustained rate tried | Its p50, p99, lag p99 | Misses | Per primary |
|---|---|---|---|---|---|---|
| 6 + 2 | 64 | 10,000 (43 ms; 63 ms at 20,000) | 150,000 for 5 minutes | 28 ms, 75 ms, 248 ms | 0 | 25,000 |
| 12 + 4 | 128 | 10,000 (48 ms; 68 ms at 30,000) | 280,000, scale 2 | 58 ms, 248 ms, 913 ms | 0.02% | 23,300 |
| 36 + 12 | 288 | None (about 75 ms at 60,000, in 15 s, not verified) | 997,535, scale 6 | 140 ms, 2.8 s, 2.1 s | 0.25% | 27,700 |

The last row is at the limit, and its longest stall was 3.1 s. 6 + 2 machines were not run to their limit, so the rates per primary
do not measure scaling at equal latency. In unverified stages of 16 s, 850,000 and 1,000,000 commits/s had a p99 of 289 and 350 ms.
A stage at 700,000 had 5.2 s and 2% misses, while one machine lost 35-40% of its time to its host. Two things bind:

- The slowest machines. They shed leaderships, and each move briefly holds the standby's cut back. Above a lag of 1 s, admission slows shards.
- The shard of the hottest account, which takes about 7% of all postings. What it cannot take is refused, and other shards go on.

The [journal](hot-shard.md) has the details.

[Sizing](../docs/operate/sizing.md#the-large-run) has the runs with more data than memory.
