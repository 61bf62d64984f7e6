# What the long batches were made of

## Problem

On 6 + 2 machines at 150,000 commits/s with one primary down, the p99 was 114 to 205 ms, and [the tail lay near batches above 10 ms](flush-policy.md#what-sets-the-p99).
The workers were only a third busy, so their own queues could not explain such batches.

## Method

Go's execution trace shows a goroutine as running while the kernel has taken its thread off the core. So three primaries recorded, for the same 4 s, a trace and
`perf record -a -e cpu-clock -F 1000 --switch-events -k CLOCK_MONOTONIC`. Every run of a loop above 3 ms was then looked up in its thread's context switches.

Variants rotated every 3 s within one run, and the first second of each period was dropped. A figure is the median over 10 to 12 seconds of both generators.
Two sets of machines ran side by side, one primary was down, and the runs were not verified. Compare only within a table and a set.

## Findings

| Share of the loops' runs above 3 ms | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Sampled on a core | 34% | 39% | 38% |
| Preempted by another thread of the node | 20% | 13% | 15% |
| Preempted by the network's tunnels and their kernel threads | 18% | 28% | 16% |
| A gap in the core's samples, which is the host | 1% | 1% | 0% |
| Not attributed, mostly because `perf` started later than the trace | 27% | 19% | 31% |

- The node's threads ran on 3.8 to 4.0 cores and waited in the kernel's queues for another 2.2 to 2.5, **while 2.5 cores were idle**. They switched 20,000 times a second.
- The time on a core was spread like the whole profile. No function had more than 7%. The guesses of map growth, followers' applying and change batches were wrong.
- A collection ran every 2 to 4 s. Its pauses were 0.3 to 1.6 ms, and all its assists together 4 to 10 ms.

## Scheduling

| Variant | Set 1: p50, p99 | Set 2 | Cores running, waiting (set 1) |
|---|---|---|---|
| None | 27.4, 72 | 35.7, 97 | 3.78, 2.24 |
| **`SCHED_BATCH`** | 25.8, 53 | 33.2, 80 | 3.77, 2.16 |
| Confined to 6 cores | 26.6, 67 | 35.3, 116 | 3.69, 1.84 |
| Confined to 5 cores | 31.0, 104 | 44.5, 155 | 3.37, 1.51 |
| `GOMAXPROCS` of 4 | 32.7, 86 | 51.4, 146 | 3.33, 0.48 |
| `SCHED_RR` | 41.6, 119 | 69.2, 188 | 3.85, 0.06 |
| A spinning process of idle priority on each core | 42.9, 105 | 50.0, 133 | 3.27, 3.06 |

`SCHED_BATCH` only stops a waking thread from preempting. The total wait stays, but it falls on threads that hold no goroutine yet.
`SCHED_RR` removes the wait and probably starves the tunnels. Fewer processors save an eighth of the CPU, and lose it again in Go's own queues.

## Followers' entries without the worker

A follower in a steady term now delegates the end of its log to the connection's goroutine, which queues the write. The log's goroutine acknowledges it.
The Raft library gets those entries every 40 ms, as one message, and all of them before anything else that it has to decide.

| Variant, all with `SCHED_BATCH` | Set 1: p50, p99 | Set 2 | Cores (set 1, set 2) |
|---|---|---|---|
| Through the worker | 25.5, 55 | 34.3, 82 | 3.87, 3.98 |
| **Delegated** | 23.8, 47 | 29.0, 72 | 3.82, 3.87 |
| Delegated, `GOMAXPROCS` of 6 | 24.4, 53 | 34.1, 99 | 3.70, 3.76 |
| Delegated, on the 6 cores without the tunnels' interrupts | 26.8, 60 | 34.3, 86 | 3.51, 3.61 |
| Delegated, a time slice of 0.5 ms | 23.4, 58 | 28.9, 77 | 3.80, 3.90 |
| Delegated, loops not paced | 23.5, 49 | 31.3, 77 | 3.84, 3.91 |
| Delegated, a niceness of 10 | 24.1, 51 | 31.8, 79 | 3.75, 3.91 |

## Eight factors at once

Differences of 10% need more samples than a rotation gives. So every period of 3 s drew each factor at random, and a linear fit over about 80 periods gave
each one's effect on the logarithm. The heap was made resident beforehand and collected only in the dropped seconds, so that collections and page faults could be added as factors.
The highest tenth of the periods was capped. One machine of set A lost 1.5 cores to its host. Figures are in percent, for sets A, B and C.

| Factor | p99 (± 7, 4, 3) | p50 (± 3, 2, 1) | CPU (± 0.7) | Kept |
|---|---|---|---|---|
| **A shard's entries 3 ms apart, not 1.5 to 3** | -1, -10, -11 | -2, -3, -1 | -1.0, -2.8, -2.3 | On a busy node |
| **Log syncs 1.2 ms apart, not back to back** | +3, -10, +1 | -2, -3, +1 | -1.8, -1.5, -1.2 | As 1 ms on a busy node |
| **Background jobs limited to twice their mean use** | -11 (a fixed 0.8 cores), -1, -4 | -6, -1, -3 | -0.3, -0.1, -0.8 | Yes |
| A collection every 2 s, against none | -9, +9, +10 | -2, +2, 0 | +0.4, +0.3, +1.1 | Now every 4 s |
| The same, at the same moment on all nodes | -10, -1, +8 | -7, 0, -1 | +0.5, -0.3, +1.3 | No: the gain is not shown |
| 13 faults of a huge page per second | +1, 0, +1 | +4, +1, +2 | +1.4, +1.5, +1.3 | |
| The loops' batches 1 ms apart, not 0.5 | -5, 0, +1 | +2, +2, +4 | -1.9, -1.9, -2.6 | No |
| `GOMAXPROCS` of 10 on 8 cores | -6, -2, -3 | +1, -2, -2 | +1.0, +1.4, +0.3 | No |
| [Forwarded votes](forwarded-votes.md) | -2, +10, +1 | -1, +1, -1 | +1.1, +2.3, +1.5 | No |

Fewer entries were meant to save CPU at the price of latency. That they lower the p99 was a surprise. Eight entries in flight now cover 24 ms
of replication in place of 12, so a slow follower may fill the pipeline less often. That was not checked.

At 300,000 commits/s, one call that makes a huge page resident took up to 33 ms, and three of the ten longest batches in that trace waited behind the node's own threads during such calls.
I therefore expected the heap's growth to matter at the peak too, and it does not. So the heap may grow by another 2 s of garbage, within its budget.

The worst seconds of one run of 150 s had a p99 of 100 to 480 ms. No mailbox, batch, send queue or sync took 50 ms in it, while replications did, so those were probably stalls of the network.

## The kept factors together

Runs of 30 s with one primary down, not verified, in the order after, before, before, after. Both builds have `SCHED_BATCH` and delegation, and only the earlier one forwards votes.

| | Set 1, before | After | Set 2, before | After |
|---|---|---|---|---|
| Median second's p50 | 26.9, 26.0 | 23.0, 21.4 | 21.9, 23.0 | 22.7, 24.7 |
| Median second's p99 | 53.5, 49.7 | 41.5, 38.1 | 42.2, 46.6 | 44.5, 48.6 |
| The primaries' µs per commit | 126, 125 | 120, 115 | 120, 126 | 121, 123 |
| Cores that their hosts took | 1.8, 1.7 | 0.8, 0.8 | 1.0, 0.9 | 1.3, 1.3 |
| Resident GiB per primary | 3.4, 3.4 | 4.1, 4.1 | 3.5, 3.5 | 4.1, 4.1 |

The latency followed the hosts in both sets, so these runs neither confirm nor refute the gain that the factors predict.
