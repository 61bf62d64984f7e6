# From 50,000 to 150,000 commits per second

The [baseline](baseline.md) spent 466 µs per commit and had a p99 of over 300 ms at 50,000 commits/s. The load
generator's and the storage's shares of the gain are in [load-generator.md](load-generator.md) and
[storage-layout.md](storage-layout.md); the first pacing figures are in
[event-loop-and-transport.md](event-loop-and-transport.md). This entry has the rest, in order.

"Cluster" means 6 primary and 2 standby 8-core virtual machines with TLS, and 2 for the load. Their traffic goes
through tunnels that take 1.2 cores per machine, with a round trip of 2 ms when idle and 4.4 ms under load. Cluster
figures are single runs of 14 to 30 s, as ranges of per-second values, and two runs of one binary differed by up to
15% in CPU. "One machine" means an otherwise idle 32-core one, with three alternating runs per commit.

## What the first profile said

I expected the protocol's records to matter. No function of ours was above 5%. The time went to system calls
(14%), clearing and copying memory (15%), and single loads from small, recently used maps (4%). On these virtual
machines a memory access costs about 550 ns, and a page that the host has not backed yet far more.

## Memory

| Change | Rate | Cores per primary node | p50 | p99 |
|---|---|---|---|---|
| Start: the heap grows to 5 times its live size | 100,000 | 3.1-4.7 | 46-68 ms | 118-227 ms |
| Huge pages | 100,000 | 2.8-3.8 | 40-55 ms | 75-157 ms |
| The heap grows by half (7 GB resident becomes 2 GB) | 100,000 | 2.7-3.2 | 40-48 ms | 69-146 ms |

- The first huge-page attempt advised one 16 GB allocation. On one node in eight it overlapped a used page, so the
  runtime cleared all of it, which took longer than the run. It is now 16 MB chunks.
- Slow batches clustered just before each collection, where the heap touches its highest pages. So I tried a
  larger heap (a collection every 6 s) with a goroutine that faults pages in ahead of use, commit `d2e993a`. It was
  much worse: batches of 200-460 ms on every loop, and 40% of the transactions lost for 15 s. The faults stall the
  whole virtual machine, whichever thread takes them. The only cure is to touch less new memory.
- With the small heap, turning huge pages off again gave 3.3-3.9 cores against 3.0-3.5, and a p50 of 31-46 ms
  against 26-37 ms, at 150,000 commits/s. They stay.

## Wake-ups and round trips

| Change | Rate | Cores per primary node | p50 |
|---|---|---|---|
| Each loop sleeps 2 ms after its own batch | 100,000 | 1.9-2.5 | 37-43 ms |
| Loops locked to threads, in the hope of warmer caches (dropped) | 100,000 | 1.9-2.6 | 37-40 ms |
| Workers start together and share one write per peer and one log sync | 100,000 | 1.8-2.4 | 34-36 ms |
| The same at an interval of 3 ms | 150,000 | 2.0-2.9 | 51-58 ms |
| 2 ms | 150,000 | 2.3-2.7 | 38-47 ms |
| 1 ms (kept) | 150,000 | 1.8-2.5 | 33-42 ms |
| [Provisional reads](hot-rows.md) | 150,000 | 2.0-2.8 | 24-28 ms |
| Up to three Raft entries in flight, 2 ms apart (dropped) | 150,000 | 2.2-2.5 | 24-29 ms |

A longer interval saved no CPU. Latency here is the number of hops times the interval plus the round trip, so the
gain came from removing hops.

## The tail on one machine

At 150,000 commits/s the median was 20 ms, but two seconds in three had a p99 of 100-250 ms. My guesses were the
audit's scans and the garbage collector. Logging slow batches and slow log writes showed bursts of both, every few
seconds. Checkpoints had random phases, but after the bulk load every shard crossed the memory threshold at the same
moment, and from then on they all checkpointed together. A worker now spaces its checkpoints evenly.

| One machine, 150,000 commits/s for 25 s | p99 | Lag p99 | CPU per commit | Log writes over 15 ms, per node |
|---|---|---|---|---|
| `c0dbcbb`: after the memory changes | 827, 5,014, 5,014 ms | 745-3,047 ms | 133-156 µs | |
| `43ab0dd`: shared writes, provisional reads, storage changes | 162, 163, 206 ms | 338-428 ms | 125-129 µs | |
| `917984f`: stable heap size | 150, 166, 274 ms | 338-573 ms | 118-141 µs | 39-55 |
| `ec66701`: spaced checkpoints | 35, 36, 37 ms | 144-157 ms | 128-130 µs | 0-2 |

The stable heap size gained nothing that these runs can show. It stays because the earlier code stopped the world
four times a second to set the same percentage. Spacing costs about 8 µs per commit; I did not find out why.

## Runs of 60 s

The 25 s runs had been lucky. Six runs of 60 s at 150,000 had a p99 of 112 ms or more, and two of three at
120,000 were over 50 ms. With slow writes logged, each failure is one episode of 4 to 10 s with 10 to 30 slow log writes a second;
around it the p99 is 30 ms. My guess was discards, since outcome files are first deleted after about a minute. But
the episodes began 26, 49, 49, 54 and 61 s after the nodes started, they ended while the deletions went on, and one
run had none. They came 71 to 113 s apart across separate runs, which suggests the host, but that is not shown. What
came of that is in [disk-priority.md](disk-priority.md).

## What three early choices gain

These were in the design from the start, so a temporary build switched each off. Three verified runs each, in rotation on one
machine, of `plimsoll bench --rate 100000 --warm-up 10s --duration 12s`. The window includes the bulk load's checkpoints.

| Variant | CPU per commit | Bytes to disk | p50 | p99 |
|---|---|---|---|---|
| As it is | 169-176 µs | 4,090-4,150 | 12.4-13.1 ms | 24-27 ms |
| One record per Raft entry | 219-225 µs | 4,790-5,020 | 14.9-16.0 ms | 38-47 ms |
| The leader does not compress entries | 166-174 µs | 4,810-4,930 | 13.0-13.7 ms | 52-75 ms |
| A decision is sent at once and starts an entry, instead of joining other traffic | 187-198 µs | 4,210-4,310 | 11.8-12.7 ms | 26-27 ms |

## 48 machines

36 primary and 12 standby machines, 288 shards, 10 generators. The rate is ten times one generator's.

| Change | Offered | Commits/s | p50 |
|---|---|---|---|
| None | 800,000 | 790,000 | 88-114 ms |
| None | 1,000,000 | 950,000 | 98-145 ms |
| 5 ms between the writes of a data connection (dropped) | 800,000 | 790,000 | 75-93 ms |

I expected the sequencer or the hottest account's shard to saturate. The sequencer's loop was 4% busy and the
busiest worker 67%. Every node writes to 35 peers in every batch, and the tunnels queue those packets: a TCP
handshake took 12 ms even with the spaced writes. Spacing lowered the median but not the tail. Fewer packets need
fewer pairs of nodes that talk: placement in cells, or relaying through one node per cell.
