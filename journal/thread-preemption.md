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
