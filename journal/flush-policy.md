# One flush policy, and the waits inside replication

## Problem

On 6 + 2 machines at 150,000 commits/s with one down, the median was 42 to 50 ms, and four round trips with one sync took 17.
Seven delays had constants from past runs: the workers' and the gateway's batch intervals, a coalescer of wake-ups, rate limits for peer
writes and for responses, the client's linger time with its own rate limit, and the interval between epoch fetches.

## Method

Consecutive runs differ by more than most changes gain. So a temporary build switched all processes between variants every 2 s by the
wall clock, in rotating order, and dropped the first 350 ms of each period. Every variant has 4 or 5 periods. These runs
were not verified. Stage times are means over the live primaries, in ms. Compare only within a table.

## Where the time went

I expected the deliberate delays to be the largest part. They were the smallest:

| Stage | Mean | Passes of an `update_status` |
|---|---|---|
| Pacing of a loop | 0.04 | 12 |
| A gateway's mailbox and batch | 0.96 | 5 |
| A worker's mailbox and batch | 1.49 | 7 |
| A peer's or a client's send queue | 0.56 | 6 |
| **A vote's wait for the previous Raft entry** | **5.76** | 1 |
| Log sync | 0.74 | 1 |

## Pipelined entries

A shard had one entry in flight, so a vote waited for half a replication, and a cross-shard commit for the worst of several such waits.
[More entries in flight](latency.md#sequential-round-trips) had been tried by count and dropped. That spends the slots at once, on tiny
entries, and then waits as before. Spacing them in time does not:

| A further entry after | Proposal wait | p50 | p99 | Cores per node |
|---|---|---|---|---|
| The previous one is applied | 4.44 | 39.8 | 114 | 3.63 |
| 4 ms | 1.84 | 38.2 | 103 | 3.77 |
| **2 ms** | 0.91 | 36.0 | 97 | 3.73 |

In another run, 1 ms left 0.81 against 0.98, because the limit of 8 entries then binds.

## Spacing of writes and batches

All rows have entries 2 ms apart.

| Variant | Epoch | Quorum | Cores per node |
|---|---|---|---|
| The seven old delays | 7.4 | 12.6 | 3.80 |
| No delay before any write | 8.5 | 13.8 | 3.90 |
| Writes 0.5 ms apart, loops not paced | 7.4 | 12.1 | 3.87 |
| Writes 1 ms apart, loops not paced | 7.1 | 12.5 | 3.89 |
| Batches of the loops 1 ms apart | 7.5 | 13.4 | 3.77 |
| Fetches 0.7 ms apart; 3 ms apart | 7.0; 7.4 | 12.7; 12.0 | 3.85; 3.83 |

Sending at once is the slowest variant, since the packets slow the network by more than the wait that they save. From 0.5 to 2 ms the
result is flat: 2 ms had a p50 and p99 of 37.9 and 91, against 36.0 and 97 with the old delays. Longer batch intervals are worse
(42.4 and 112 at 1.5 ms), because a loop sleeps while it could work, whereas a send queue fills while the loops work.

So one rule replaced the coalescer, the three limiters and the linger time: a queue flushes at once, unless it has flushed within the
interval. The node derives the interval from its median epoch fetch and its request rate, and tells its clients.

- TCP's own round-trip estimate was rejected on paper: delayed acknowledgments inflate it at light load.
- A round trip below 1.5 ms is ignored. An idle Go process rounds a sleep of 50 µs up to a millisecond.
- Lock grants and lock holders' requests end the wait, because every waiter on a hot row would inherit it.
