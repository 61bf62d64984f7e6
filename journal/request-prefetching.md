# Prefetching on the request path

## Problem

Votes, reads, applying and the gateway took 32 of a primary's 97 µs per commit. Nearly every hot line was the first load from a structure:
a message that another core had written, a hash slot, a version, a key in the delta, a lock, or a transaction that had waited for its entry.
On the AMD EPYC virtual machine used here, a dependent load from 256 MiB takes 333 ns, and 35 to 52 ns in a prefetched group of 8 to 32
(`go test -bench . ./internal/sys/prefetch`).

## Design

The event loop announces the next 24 messages to its actor, which follows their pointers one link per pass. Applying does the same for 16 records.
No pass changes a result, and the simulator runs them all.
A worker's leaders share their free lists of transactions, grants and locks, because a shard gets only one or two prepares per batch.

## Result

CPU is in µs per commit, from `perf record -e cpu-clock -g` on the three primaries.

**Paired.** Both builds ran at once on the same six cores of a busy machine, each with 9 shards, one worker per node, no standby and 18,000 commits/s. One pair, verified:

| | Before | After |
|---|---|---|
| A worker's messages, with their prefetching | 15.5 | 12.3 |
| Applying, on three replicas | 11.3 | 9.5 |
| The gateway's requests and votes | 5.1 | 4.3 |
| Everything else | 64.7 | 69.1 |

**At the peak.** `plimsoll bench --workload freight --rate 150000 --duration 25s --timeout 5s` on 32 cores, alternating and verified, with the profiler running.
The new build also keeps a commit's parsed writes on the stack, and allocates a read's result together with its first value.

| | Before | After |
|---|---|---|
| A worker's messages, with their prefetching | 20.2, 20.3, 19.6 | 17.7, 18.1, 17.1 |
| Applying | 12.8, 12.6, 12.2 | 10.5, 10.8, 10.1 |
| The gateway's requests and votes | 4.8, 4.7, 4.7 | 4.5, 4.6, 4.4 |
| Decoding and planning | 7.6, 7.5, 7.4 | 7.2, 7.4, 7.0 |
| **The primaries** | **109.3, 104.8, 105.0** | **102.3, 102.5, 100.6** |
| p99 in ms | 92, 52, 44 | 38, 77, 39 |

The p99 followed the time that the host took, and shows no effect. The prefetch instruction is now the hottest user code, at 5.3 µs, so what remains is the number of misses and not their order.

[An earlier attempt](cpu-per-commit.md#changes) on a Xeon lost 1 µs. I have not repeated this one there. It differs in following each chain to its end.

## Smaller changes

Each was measured in such pairs, against the build before it. Identical builds differed by up to 4.5% in the primaries' total, so the figures are those of the functions that a change touches.

| Change | By itself, per commit | Kept |
|---|---|---|
| The Go client prefetches the transactions that a batch of responses completes | Its receiving goroutines fell from 4.7 to 4.0 µs, in one overloaded pair | Yes |
| Also a transaction that starts, or whose caller wakes up | The generator fell from 29.9 to 29.1 µs with `Submit`, and from 38.2 to 37.7 with `Update`, in one pair each | Yes |
| A leader's few read barriers in a list, not a map | A vote's check fell from 0.21 to 0.17 µs, within the noise | Yes |
| Votes and decisions allocated 32 at a time, a commit's call in one allocation with its operation, and small fields of the fingerprint hashed together (`901ac763`) | 0.3 to 0.4 µs less, in two pairs | No |
| Free transactions, grants and locks prefetched per batch (`8466f121`) | Votes 0.5 µs less, and prefetching 0.2 to 0.5 µs more | No |

`Update` still takes 1.3 times the CPU of `Submit` in the generator. Most of the difference is the goroutine per transaction: its start and exit, the growth of its stack, and two wake-ups.

## Threads, wake-ups and the heap

Here one of three primaries ran a variant, and the others were its control: 100,000 commits/s on 64 shards without a standby, on a busy 32-core machine. The variant moved to another node in each run.
Figures are three times a node's µs per commit.

| Variant | Runs | Effect | Kept |
|---|---|---|---|
| The gateway and the workers locked to their threads | 2 | Their work fell by up to about 2 µs, and Go's scheduler rose from 9 and 12 to 21 and 27 | No |
| A collection every second, not every 4 s | 2 | In seconds 14 to 24, page faults took 1.9 and 1.3 µs against 7.2 and 6.3, and collection 2.9 and 2.6 against 1.9 and 1.5 | No |
| A busy connection's sender sleeps until its next write, and does not first wake for its first frame (`336191eb`) | 3 | Scheduler and transport within 0.3 µs, in either direction | No |

The heap's growth is a cost of the first half minute, and mostly the host's. At the peak, its page faults took 5.2 µs in the first run on a new virtual machine, and 0.2 in the next five.
A smaller heap would avoid most of that, but would pay 1 µs and [four times the collections](thread-preemption.md#eight-factors-at-once) for ever.

I expected 1 µs from the last row. A trace at the peak showed 20,000 goroutine wake-ups a second on a primary: 8,400 of loops, 5,500 of peer senders, 3,500 for clients' streams and 2,400 of peer receivers.
The machine had few idle cores during the comparison, which may make wake-ups cheaper, so the change deserves a trial on a quiet one.

## Not built

The aim was 15 to 20 µs, and it was missed. After prefetching, the largest parts of the request path are about 1 µs each.

| Idea | Why |
|---|---|
| Recycle calls, prepares and receive buffers | All of the request path's allocations take about 3.4 µs. The gateway, a worker and a stream's sender share them, so reuse needs reference counts, and a mistake gives a wrong answer. |
| The client packs mutations per shard | Packing takes 0.6 µs, and the gateway would still have to validate them. |
| Hash each key once | The two hash functions take 0.4 µs each. |
| One slot for a key's lock, barrier and newest version | Their misses now overlap. |
| Take a leader's transactions from a queue in log order | The lookup by ID took 0.4 µs before it was prefetched. |
