# Refills on a limited link

## Problem

A row diff asked for 4 MiB, repeated the request after 1, 3 and 7 s, and gave up after 10 s. Eight of them per worker
put 32 MiB in flight, which a 4 MB/s link needs 8 s for, so most of the link carried duplicates. Change streams had the
same fault: 2 s of silence restarted a stream and sent its window again, and the batches still in flight looked like a new gap.
The collector of lost commits ignored any answer that took over 3 s. Gateways already back off by latency; Raft's own flow control was left alone.

## Options

| Option | Verdict |
|---|---|
| Timeouts from the measured round trip | One 4 MiB row or a sudden slowdown still causes duplicates. Not built. |
| **A probe on the same ordered connection** | Chosen. Its answer cannot overtake the data, so it proves a loss at any speed. A keep-alive on the control connection tells a slow source from a dead one. |
| Priorities in the transport | The bottleneck is shared by several nodes, and its queue is not ours. Not built. |
| **A window per worker that follows queueing delay** | Chosen. It needs no knowledge of the link. |
| **Shrink it while most live streams are behind the beacons** | Added by reasoning: where each connection has its own queue, a refill cannot see what it takes from the streams. Only unit tests isolate it. |

## Numbers

One run each, all processes on 3 cores of a shared machine, `local up --standby-nodes 2 --memory 1GiB`, incompressible
rows. The time runs from the start of the wiped node until the lag limit is back; about 3 s of it pass before the first row.

| Case | Before | After |
|---|---|---|
| 131 MB at 4 MB/s | 183 s, 723 MB | 37.8 s, 133 MB |
| 50 MB at 1 MB/s | | 57.1 s, 52.5 MB |
| `refill_rate = "1MB"`, 2,000 commits/s | | 0.92 to 0.99 MB/s |
| 1.3 MB/s and 2,000 commits/s: worst delay of the other node's streams | 1.3 s | Below the polling interval of 0.3 s; 1.5 s in two runs with faster links |
| 400 MB within the site, two shards at a time | Limited to 48 MiB/s per worker | 1.5 s |
| Two shards of 100 MB, link without a cap | | 6.7 s |

A shard still has one part in flight, so it moves at most 4 MiB per round trip. A node with 32 shards is far from that limit, one with two is not.

## Wrong guesses

- Each late response halved the window, so four of them in one round trip left a sixteenth. The link model of `pacer_test.go` used 84% of 200 kB/s.
  One halving per round trip and parts of 8 KiB in place of 16, changed together, gave 96%.
- Recovery first took four messages in a row, and never ended when every third message was lost. A probe now carries a small request again.
- `drill slow-refill` left 18% of the link idle in a 14 s refill. With slow start whenever the queue is empty it was 7%, though in a longer run at another rate.
- Rows were assumed to be small. A row of 1 MB takes 500 ms at 2 MB/s, above the target delay, so the window fell to its minimum and the pacer paused
  for 1 s after each row. It now pauses after such a row only while it yields. With `local up --shards 8 --standby-nodes 2` and `--bandwidth 2MB`, 31 of these rows
  took 41 and 40 s before, and 24 and 21 s after, with 32 to 34 MB sent. The link model at 3 MB/s went from 58% to 97%.

## Large rows, and bytes that crossed twice

Rows of 1 MB still used only 65 to 74% of 2 MB/s, and a node that was wiped right after a load received up to 2.2 times its bytes.
The guess that windows were resent per term was wrong. A stale replica granted its stream a window of 4 MiB, and discarded the batches. It now grants none.

| Option for large rows | Verdict |
|---|---|
| A window of at least two rows | Queues a second at 2 MB/s before the live streams. Not built. |
| **Fragments of the part size, pulled like parts** | Chosen. The pacer needs no special case, and the source keeps one response. |

Each run is `local up --standby-nodes 2 --memory 1GiB`, `import`, `local link --bandwidth` and `local wipe`, three or four at a time on 3 cores.
The share is the node's bytes over what the link can carry until the lag limit is back: from the node's start, and from the first data. Quorum recovery takes the 2 s in between.

| Rows | Shards | Link | Wiped after | Change | Bytes needed | Sent | Share |
|---|---|---|---|---|---|---|---|
| 1 MB | 8 | 2 MB/s | 0 s | No window while stale | 29 MB | 1.00 times | 60% |
| 1 MB | 8 | 2 MB/s | 20 s | The same | 29 MB | 1.00 | 72% |
| 1 MB | 8 | 2 MB/s | 20 s | Fragments, and a stream's [slow start](standby-restart.md) | 66 MB | 1.00 | 89%, 95% |
| 100 KB | 64 | 4 MB/s | 20 s | The same | 136 MB | 1.01 | 88%, 92% |
| 1 MB | 8 | 2 MB/s | 0 s | The same | 66 MB | 1.08 | 78%, 83% |
| 1 MB | 8 | 2 MB/s | 0 s | A catch-up stays on its own connection | 66 MB | 1.00 | 85%, 90% |
| 2 KB | 64 | 1 MB/s | 0 s | The same | 52 MB | 1.05, with the idle streams | 89%, 91% |
| 1 MB | 8 | 1 MB/s | 20 s | The same | 51 MB | 1.01 | 89%, 92% |

I did not trace the 1.08; reordering between connections is my guess, and one run does not prove the fix.
The last shard of a refill still has one part in flight, and uses 60 to 70% of the link.

The collector of lost commits accepted late answers, but still asked again after 3 s, for up to 64 shards that share the link. Its timeout now follows the latency
of the last result. In a model with 16 shards and one result per second, it sends 16 requests; a first version that still repeated them every 3 s sent 81.
