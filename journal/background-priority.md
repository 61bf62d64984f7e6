# Background work, page faults and the event loops

## Problem

At 150,000 commits/s on 6 + 2 machines, the p99 was 3.5 times the median (110 and 32 ms). Checkpoints and scans took 22 to 28%
of a node's CPU and competed with the event loops on equal terms, so they were the first suspect.

## What the execution traces showed

Two traces of 2 s from primaries, listing every goroutine that ran or was runnable for more than 6 ms:

| Observation | Reading |
|---|---|
| A runnable event loop waited 0.4 to 0.6 ms at the p99 | Go's scheduler was not the main cause. Pacing by its latency, with a target of 1 ms, would have had nothing to react to. |
| Workers *ran* for 8 to 38 ms, mostly in `delta.append` and the row cache | They were writing to memory that had never been touched. The host must supply such a page too, and the heap took up to 43 huge pages a second. |
| Those stalls clustered around collections | A collection starts when the heap is at its largest, so it coincides with the faults. |
| A hash table rebuilt in one batch (22 ms), and outcomes encoded on the loop (16 ms) | Both have since been made incremental or moved off the loop. |
| The node's threads waited for a core for 33 to 94% of their run time, beside 2 to 3 idle cores | That is the kernel and the host, at 0.06 to 0.3 ms per wake-up. |

## Changes

One primary is down in all runs. The method of the second table is in [flush-policy.md](flush-policy.md#method).

**Prefaulting.** The heap's address range is known, because it is reserved for huge pages at the start, and the runtime fills it from
the bottom. A goroutine calls `MADV_POPULATE_WRITE` up to the next heap goal, plus a second of allocation, at most 256 MiB. An idle
process does nothing. Touching a ballast was rejected on paper: the allocator would give it the resident pages first.
Consecutive runs of 25 s on the same machines, not verified:

| | p50 | p90 | p99 | Floor's p99 |
|---|---|---|---|---|
| Without | 49.8 ms | 94.9 | 169 | 31 |
| With | 47.5 | 77.8 | 121 | 33 |

**A core limit for background jobs.** Jobs work in steps of 0.2 ms, and sleep when their common token bucket is empty.

| Limit | Worker's mailbox and batch, mean | Quorum, mean | Confirmations above 10 ms |
|---|---|---|---|
| None | 1.65 ms | 13.2 ms | 10.6% |
| 2 of 8 cores | 1.49 | 12.5 | 7.8% |
| 2 cores, with pipelined entries | 1.81 | 12.6 | 10.9% |
| 1 core, with pipelined entries | 1.66 | 11.5 | 8.8% |

That is a gain of 5 to 10%, much less than expected. A later run, with cheaper scans and checkpoints, showed none (p50 and p99 of
35.3 and 110 ms with the limit, 36.4 and 104 without). One core is about what the jobs need at scale 1, and
a full-size shard needs two. The limit is therefore the cores that are left after three times the loops' own use, and at least a quarter of
all. It is lifted while checkpoints or compactions are urgent.

Threads of idle priority were not built. Such a thread holds one of Go's processors while the kernel keeps it waiting, and every
collection would wait for it twice.
