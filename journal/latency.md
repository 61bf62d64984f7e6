# Round trips and light-load latency

## Problem

At 200 commits/s on one machine the median was 2.5 ms for one shard and 3.1 ms across shards, against targets of 1 and
1.5 ms. On separate machines, the sequential round trips of a transaction multiply the network's jitter into its p99.

## Where a commit's time goes

A temporary build wrote a monotonic timestamp to a shared ring at every hand-off in every process. One client ran one
operation at a time on an idle 32-core virtual machine, with the changes below in place. The table has the medians of
the `Put`s that met no close round.

| Step | µs |
|---|---|
| The caller, to the client's sending goroutine | 20 |
| gRPC, to the node's stream goroutine | 134 |
| To the gateway | 14 |
| Epoch fetch: 17 to the socket, 81 across, 31 in the agent, 76 back | 205 |
| To the shard worker | 28 |
| Vote, encode, and reach the socket | 40 |
| To the follower's worker, and its log writer | 121 |
| Write and sync, in parallel with the leader's | 417 |
| Back to the leader's worker | 129 |
| Apply, and reach the stream's sender | 41 |
| gRPC, back to the caller | 131 |
| Sum of the medians | 1,280 |
| Median of the total | 1,418 |

A `Get` took 682 µs, of which 274 were gRPC and 296 the fetch beside the confirmation. An interactive transaction is a
`Get` and then a `Put` without the fetch.

These guesses were wrong: no timer, client batching or pacing is on the path at light load, and the leader's log write
already overlaps the followers'. Hand-offs between goroutines are cheap, and `GOMAXPROCS=2` was 5% slower. What costs is
crossing between processes, six times for a one-shot commit and eight for an interactive one, at 76 µs each or 130
through gRPC. The other cost is the sync, which is far slower than the 160 µs of a writer in a loop:

| One 4 KiB write and sync every 4 ms | One writer | Three at once, on one disk |
|---|---|---|
| Allocated space, as in a new segment | 303 µs | 378 µs |
| Zeroed space, as in a recycled segment | 261 µs | 323 µs |
| Zeroed, with `O_DSYNC` | 232 µs | 390 µs |

Crossings and the sync alone take 0.98 ms of a one-shot commit, and about 1.25 ms of an interactive one.
[The last section](#polling-another-protocol-and-fewer-hand-offs) has the attempts to shorten both.

## Close records

The trace showed about 1,900 log syncs a second on the six nodes, for 100 writes a second. Any write makes a worker
close its shards every 20 ms. Each worker's request started its own fetch, and each node had its own phase, so there
were three long bursts per round and a commit often waited for a sync that was under way.

Workers now ask one tick ahead and share one fetch, and all nodes align their ticks to the wall clock. The clock decides
only the phase. Syncs fell from 1,810-1,990 to 1,340-1,590 a second. The latency of those runs was lost in the noise.
The phase below one millisecond stays random, because paced batches that start together on all nodes would make every
hop wait a whole interval.

The load generator used to oversleep each start and then block its thread, so that another had to wake to send the
request. It now polls the clock for the last 250 µs and yields. That changes the measurement, not the product.

## Sequential round trips

To make round trips stand out from the noise, a temporary build delayed every peer message by 4 ms. Five builds ran at
the same time, three times, at 2,000 commits/s on 4 shards and a load average of 210 to 240. Each row adds one change.
The figures are medians in ms.

| Build | Read | `file_customs` | `book` | `update_status` | `settle` |
|---|---|---|---|---|---|
| [Bound reads](bound-reads.md) | 35, 26, 28 | 66, 47, 50 | 86, 62, 65 | 75, 53, 57 | 96, 67, 71 |
| Early prepares | 37, 26, 29 | 66, 46, 53 | 76, 50, 56 | 78, 54, 60 | 101, 68, 75 |
| Four confirmation rounds in flight | 29, 24, 25 | 58, 46, 49 | 63, 50, 52 | 64, 51, 54 | 82, 66, 67 |
| **Four epoch fetches in flight** | 22, 18, 20 | 52, 41, 46 | 59, 45, 51 | 57, 45, 51 | 76, 59, 67 |
| Three Raft entries in flight (dropped) | 26, 18, 21 | 54, 36, 41 | 62, 40, 47 | 63, 41, 48 | 81, 54, 62 |

More entries in flight cost 6 to 16% more CPU, so only [a hot row's turn](hot-rows.md) gets one. Overlapping fetches cost 4
to 9% at this low rate. They start only once a fetch has taken 1.5 ms, so a fast network sees none.

**Early prepares.** The commit timestamp is the highest vote, so one vote above a fresh epoch orders a commit after all
that finished before it. A cross-shard commit without reads sends its other prepares at once. The late one usually goes to
the gateway's own node, so the fetch takes the place of the round trip to a remote leader. A shard with a condition or a
bound is always late, because its refusal reveals a value. An early shard can still refuse an `Add` for a non-integer or
an overflow. That error describes the latest committed value, but is not ordered against other shards.

**A one-shard commit cannot overlap its fetch.** Its record must hold the timestamp. If the timestamp followed in a second
record, a new leader could not tell which one had been acknowledged. If the leader guessed it, the commit would be durable
before the guess proved too low.

## Result of those changes

`plimsoll bench --rate 200 --duration 8s --warm-up 2s --scale 0.01` on the idle machine, p50 in ms, three runs, before
the overlapping fetches. The targets are missed. The starting figures had provisional reads, which saved a round trip.

| | All | One-shot | Interactive |
|---|---|---|---|
| One shard, from 2.5 | 1.93, 1.95, 1.78 | 1.70, 1.70, 1.50 | 2.00, 1.98, 1.83 |
| Across shards, from 3.1 | 2.40, 2.42, 2.21 | 2.26, 2.30, 2.06 | about 2.6 |

At 150,000 commits/s the same build had an unchanged CPU cost, and a p50 of 23 ms against 20 with provisional reads.

## Polling, another protocol and fewer hand-offs

**Method.** The virtual machine was slower by then: with nothing else running, one build had a one-shard p50 between 2.5
and 3.0 ms from run to run, which hid every small gain. A temporary build therefore held all prototypes, and every process
switched between them by the wall clock every 500 ms. The generator discarded the first 130 ms of each period. The rate
was 197 and not 200, at which the starts keep a fixed phase to the close rounds. Each figure is the median of about 420
one-shard or 230 cross-shard commits in one of three runs of a minute, in ms. Differences below 0.15 ms are noise.

The slower figures are no regression. In runs without steal time, the build of the result above had 2.21 ms, the build before
these prototypes 2.24 and the final one 2.18. With 1 to 5 cores of steal time, all three had 3.7 to 6.7 ms.

| Change, by itself | Commit | One shard | Across shards | Kept |
|---|---|---|---|---|
| None | | 2.97, 2.74, 2.76 | 3.19, 2.85, 3.07 | |
| **Zero new log space ahead** | `8a55b45` | 2.81, 2.56, 2.61 | 2.86, 2.54, 2.79 | Yes |
| That, and `RWF_DSYNC` in place of `fdatasync` | `be686b2` | 2.53, 2.68 | 2.69, 2.86 | No gain |
| Close every 80 ms instead of 20 | `5f20eb6` | 2.88, 2.76, 2.68 | 2.90, 3.11, 3.00 | No gain, and 40 ms more lag |
| The actor writes to the peer's socket itself | `f852089` | 2.87, 2.72, 2.75 | 2.99, 2.98, 3.29 | No gain |
| The socket's reader or the log's writer runs the idle actor | `6a9036b` | 2.87, 2.82, 2.83 | 3.13, 3.08, 3.36 | No gain |
| Plain frames instead of gRPC, written without a sending goroutine | `d423d92` | 2.52, 2.47, 2.49 | 2.79, 2.63, 2.82 | No |
| Only those direct writes, on gRPC | The same, without its check of the stream type | 2.74, 2.77 | 2.99, 3.15 | No gain |
| A reader polls its socket for 1 ms after each message | `9234ebd` | 2.55, 2.97 | 2.69, 3.56 | No clear gain |
| One idle thread per process polls for 0.5 ms | `112ffd5` | 2.50, 2.63, 2.72 | 2.79, 2.75, 2.98 | No |
| Two idle threads per process poll all the time | `112ffd5` | 2.12, 1.91, 2.62 | 2.59, 2.24, 3.90 | No |
| Together: zeros, 80 ms, both hand-offs, plain frames, two polling threads | | 1.69, 1.52, 1.95 | 1.92, 1.70, 2.71 | No |

**Everything together saves 29 to 45% on one shard, and still misses both targets.** The same share of the earlier
1.9 ms would leave 1.05 to 1.35 ms. A read alone fell from 1.0 to 0.44 ms. What remains is mostly the replicated sync: with
the data on tmpfs and no prototype, a single run had 1.78 ms against 2.48.

- **Polling** needs a patched Go scheduler, because a goroutine cannot poll the runtime's sockets or keep a hand-off from
  waking a thread. Constant polling took 16 cores in place of 3 to 5, and lost its gain in the third run. The bounded form
  cost 1.2 cores in the client and the primary for 1 to 16%. Polling in the reader needs no patch, but the goroutine that
  it wakes still has to wait for another thread.
- **Plain frames** save 10 to 15%, or 0.13 to 0.22 ms per round trip. gRPC has to stay for other languages and for proxies, so
  that would be a second public protocol with its own TLS, authentication, limits and shutdown. The prototype has none of them.
- **Hand-offs.** The guess was 40 µs per crossing. Removing them gained nothing measurable, and would let a full socket block
  an actor, or a slow batch block the heartbeats.
- **Waking a halted CPU** was the next guess. Threads of idle priority that kept all 32 CPUs busy gave 2.22 ms against 2.48 in
  single runs, which is within the spread. So did `--node-cores 2`, `--node-workers 1` and a warm-up of 10 s.
- **Zeroing** was rejected earlier for doubling the log's writes. It now happens only below 10 MB/s, in pieces of 256 KiB that
  go with a frame. Zeroing a whole segment at once (`be686b2`) would occupy the disk for 64 MiB. The gain is 5 to 7% on one shard and
  9 to 11% across shards, and only until the log has filled its retention budget: recycled segments always had it.
- **Skipping the epoch fetch** was not built. It would not move the one-shard median, because 85% of those transactions are
  interactive, and their fetch already runs beside the leader's confirmation. A one-shot commit has no proof of a current
  epoch without a clock: see the cycle in [bound reads](bound-reads.md).
