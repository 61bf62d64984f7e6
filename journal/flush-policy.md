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

With the policy in place and one round trip fewer per read, the interval was varied again. Each cell is p50 and p99:

| Writes apart | Run 1 | Run 2 | Run 3, with two slow machines |
|---|---|---|---|
| 0.5 ms | 40.2, 126 | | |
| A fifth of the round trip, 1.0 to 1.7 ms | 35.3, 110 | 38.1, 148 | 60.6, 282 |
| 1.5 ms, entries 2 ms apart | | 34.3, 118 | 62.1, 197 |
| 2 ms | 39.7, 124 | | |

Hence a quarter of the round trip, and rounds of 1.5 intervals. At 10,000 commits/s, with a fifth, a primary sent 16,600 segments
a second in place of 21,700, and the p50 was 14.5 ms in place of 18.8, some of it from the saved round trip. That is fewer packets, but
not far fewer, and a generator sent more (11,100 against 7,000). At that load, 1 and 2 ms cost 4 ms of the median against 0.5 ms.

## Passes through a follower's loop

A replication took 12.5 ms, of which the network explained 4 and the sync 0.7. The rest was three passes through busy workers.

| Change | Quorum | p50 |
|---|---|---|
| Neither | 11.6 | 36.7 |
| The log's writer sends the acknowledgment itself | 10.6 | 36.2 |
| Also, followers apply entries after the batch's output has left | 10.8 | 35.3 |

The first saves its millisecond. The second shortens a batch from 1.15 to 1.07 ms, and its effect on a transaction is within the noise.

## What sets the p99

A temporary build logged every collection, audit and batch above 5 ms, and the start of every slow transaction. In four runs:

- Retried transactions were 0.3 to 0.4% of all, and 18 to 26% of those above the p99. Without them the p99 would be only 5% lower.
- Collections coincided with the tail about as often as with any time, with few exceptions (at worst 29% against 6%). Spacing them 8 s apart instead of 2 left the p99 at 126 against 128 ms.
  The start of an audit did not stand out either.
- Half to three quarters of the tail fell into 5% of the time, and 78 to 100% of it was near a batch above 10 ms on one machine, the slowest
  of its set (against 49 to 91% of all time). That machine had at least twice as many such batches as the next.

So the busiest worker of the slowest machine sets the p99. Consecutive runs of 24 s on two sets of machines; the median second's p50 and p99:

| Workers on 8 cores | Set 1 | Floor's p99 | Set 2 | Floor's p99 |
|---|---|---|---|---|
| 4, in 4d6bfe6 | 52, 158 | 31 | | |
| 4 | 46, 113; 46, 115 | 31; 29 | 58, 235; 59, 206 | 67; 47 |
| **6** | 36, 82 | 25 | 49, 172 | 43 |
| 8 | 44, 95 | 25 | 47, 163 | 35 |

The floor moved with the results, so part of that gain may be the machines'. Eight workers cost 0.1 to 0.2 cores more than four.

The hash that chose a shard's worker gave one of six up to 1.7 times the mean load (calculated, with a leader as six followers).
Preferred leaders and successors are now dealt in turn. Moving a running replica between workers was not built: its
jobs, timers and Raft host all belong to one loop, and the hottest shard would still fill a worker by itself.

## What did not help

| Attempt | p50, p99 | Against |
|---|---|---|
| Each loop locked to a thread | 47.1, 188 | 35.3, 110 |
| Locked, and pinned to its own core | 38.9, 127 | The same |
| Locked, at a niceness of -10 | 42.7, 132 | The same |
| The whole node at a niceness of 5 | 34.0, 91; 37.2, 145; 66.1, 234 | 35.3, 110; 38.1, 148; 60.6, 282 |
| `GOMAXPROCS` of 6 on 8 cores, with 4 workers; twice with 8 | 32.9, 105; 37.9, 156; 70.6, 438 | 35.3, 110; 36.8, 131; 58.8, 261 |
| A kernel time slice of 0.1 ms | 59.9, 779 | 49.1, 512 |

A locked goroutine needs two thread switches for each wake-up, which costs more than any placement gains.

## Result

All changes up to this one together, against 4d6bfe6: 150,000 commits/s for 5 minutes with one primary down, verified, with checked
histories. Each set of machines ran 435268f and then 4d6bfe6.

| | Set 1 | Set 2 | Set 3 |
|---|---|---|---|
| p50, before and after | 51, 34 | 46, 35 | 50, 43 |
| p99 | 187, 114 | 184, 141 | 226, 205 |
| p99.9 | 774, 212 | 623, 483 | 1,630, 494 |
| Floor's p99 | 31, 31 | 29, 39 | 34, 52 |
| Lag p99 | 618, 274 | 440, 307 | 565, 416 |
| Misses | 4,789, 2,438 | 3,335, 3,672 | 5,042, 7,566 |
| The primary's µs per commit | 128, 137 | 120, 127 | 129, 135 |

**The target of 50 ms is missed, and a commit costs 5 to 7% more CPU at this rate.** Pipelined entries, more workers and the term probes of direct reads
all buy latency with CPU. At 100,000 commits/s, one run of 30 s with four generators had a p99 of 49 ms, so what remains at the peak is queueing. The next steps
would be less CPU per commit, and a hottest shard that does not share its worker.

At 10,000 commits/s, a primary sent 12,900 segments a second against 17,800. Those runs also explained stalls of 100 to 600 ms that I had
feared were the new policy's: they hit the floor and either version alike, for about half a minute after a run with a large heap had exited.

On 36 + 12 machines at 1,000,000 commits/s, the verified run collapsed for several seconds and averaged 877,000. Four unverified runs of 45 s followed, alternately:

| Version | Commits/s | Median second's p50, p99 | Lag in the median second, and at most |
|---|---|---|---|
| 4d6bfe6 | 990,000; 998,000 | 128, 2,130; 92, 307 | 1.1, 5.4 s; 0.5, 0.9 s |
| 435268f | 1,002,000; 1,000,000 | 73, 346; 70, 208 | 1.6, 4.1 s; 0.5, 2.9 s |

The standbys were nearly idle during the collapse, and three primaries lost a core each to their hosts. I did not find what held the cut back.

## One machine

`plimsoll bench --rate 150000 --duration 60s --timeout 5s` on 32 otherwise idle cores, alternately, all verified. There was time for only two pairs.

| Version | Commits/s | p50, p99 | µs per commit (client, primary) | Lag p50 | CPUs waiting for the host |
|---|---|---|---|---|---|
| 4d6bfe6 | 149,711 | 29 ms, 2.5 s | 149 (19, 106) | 144 ms | 170 s |
| bc1401b | 114,787 | 2.4 s, over 5 s | 192 (32, 131) | 4 ms | 157 s |
| 4d6bfe6 | 150,002 | 18, 99 ms | 128 (15, 92) | 127 ms | 64 s |
| bc1401b | 150,016 | 17, 86 ms | 143 (18, 103) | 126 ms | 49 s |
| bc1401b for 5 minutes | 123,353 | 2.5 s, over 5 s | 180 (30, 121) | 4 ms | 343 s |

**This is a regression.** On loopback, pipelined entries and saved round trips gain little, and a commit costs 12% more. The two bad runs also show a lag of 4 ms
across a link of 60 ms, so their commits were already on the standby when the generator saw the acknowledgments. The backlog therefore lies in the responses,
probably at the client's three receiving goroutines, which also run the transactions' functions. That was not confirmed; `--clients 3` would test it.

## A panic that only the peak showed

The first kill of the control leader took the site down, because a second node panicked while encoding a response. A gateway that had
answered a commit with its votes wrote the outcome into the same response later. If that fell between the encoder's two passes, the message
outgrew its buffer. The simulator has no second goroutine, so it could not see this. The gateway's tests now fail if any response changes
after its reply, and three repeats of the kill verified.
