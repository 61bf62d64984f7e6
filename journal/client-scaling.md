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
