# One Client on many cores

## Problem

On one machine, two runs of three at 150,000 commits/s [fell to 115,000-123,000](flush-policy.md#one-machine) and stayed there.
Their lag of 4 ms across a link of 60 ms placed the backlog after the commit, in the responses.

`plimsoll bench --rate 180000 --scale 0.4 --duration 10s --warm-up 4s --timeout 5s --clients N`, with profiling, alternately on 32 idle cores:

| Clients | Commits/s | p99 in ms | The generator's µs per commit |
|---|---|---|---|
| 1 | 108,190; 110,044; 179,569 | over 5,000; over 5,000; 51 | 40; 42; 17 |
| 4 | 179,496; 179,858; 180,018 | 141; 76; 49 | 23; 23; 22 |

So the client was the limit. Its three receiving goroutines ran the handlers of `Submit`, which kept each about half busy.
I expected them to be saturated in the bad runs, and was wrong: together they used 1.2 cores there, against 1.4. They must have been waiting.
Every request was encoded under its connection's mutex, and in a backlog a receiver is one of many goroutines in that mutex's queue.
The periodic scans of the pending calls, which hold the same locks, had grown to 17% of a core.

## Options

| Option | Verdict |
|---|---|
| Several connections per node | Rejected. That is the second row: 5 µs more per commit in the client, 2 in the nodes, and four times the packets. |
| Hand every message to another goroutine | Rejected on paper: a wake-up per message at light load. |
| **Keep 250 µs of each message on the receiver, and start goroutines for the rest** | Chosen. The time per handler is measured, so slow handlers spread earlier. |

Requests are now encoded before the mutex is taken, and a backlog of unconfirmed reads is scanned less often.

## Result

`plimsoll bench --rate 150000 --duration 30s --timeout 5s`, alternately, all verified and without misses. 966e300 has other changes too, such as the
[bypass](request-path.md) and [`SCHED_BATCH`](thread-preemption.md). Light load is 200 commits/s at scale 0.01. Times are in ms.

| Version | p50 | p99 | µs per commit | Light load: p50 | p99 |
|---|---|---|---|---|---|
| 4d6bfe6 | 26.8, 19.2, 18.8 | 214, 107, 43 | 142, 133, 135 | 2.06, 2.03, 2.06 | 5.1, 5.0, 4.0 |
| 966e300 | 13.6, 12.5, 14.5 | 35, 36, 43 | 139, 140, 139 | 1.80, 1.67, 1.63 | 4.6, 4.4, 5.0 |

## The first fix was not enough

On a host that took 11 to 28% of the CPUs away, three later runs of three had a p50 of 0.9 to 2.7 s, with 30 to 41 µs per commit in the generator.
A backlog multiplies the conflicts, retries take locks, and each lock grant leaves in a message of its own. Such messages are all below 250 µs,
so by my reading of the code, nothing was passed on when it mattered. Three changes followed, and were measured only together:

- The receiver has a budget of a third of its time, and the rest goes to a queue with workers.
- The scan of the pending calls releases the mutex every 256 calls.
- From 8,192 pending calls on, lock owners' requests wait for the flush interval.

The first command above for 14 s, with the generator stopped for 1 s at the start. All runs were verified.

| Version | Commits/s | Best second | Misses | The generator's µs per commit | CPUs waiting for the host |
|---|---|---|---|---|---|
| Before | 159,300; 173,900; 179,800 | 190,000; 211,000; 237,000 | 7,698; 7,317; 1,931 | 30; 28; 21 | 71; 97; 14 s |
| After | 179,200; 179,700; 179,900 | 240,000; 218,000; 252,000 | 3,661; 3,781; 463 | 25; 25; 20 | 106; 76; 3 s |

A backlog still costs more per commit, through retries and a larger live heap.
