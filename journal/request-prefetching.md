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
