# Fewer passes and packets on the request path

## Problem

On 6 + 2 machines at 150,000 commits/s with one down, an `update_status` passed the gateway four times, at a mean of 0.9 to 1.5 ms each.
The gateway was the busiest loop, at 40 to 50% of a core. A node also wrote 1,300 to 2,000 control packets a second, mostly for epoch fetches,
beside 3,300 to 3,800 with data. Each wakes a goroutine at both ends, and the tunnels between them.

The whole front of a node was only about a quarter of its CPU: the gateway's loop 9%, decoding and planning 6%, encoding 2%, and sockets with TLS 12%.
So no change there could reach the aim of 80 µs per commit, and the work went to waiting instead.

## Method

A temporary build turned each change on or off at random, every second and in all processes alike. The first 150 ms of a second were dropped.
A least-squares fit of the logarithm of each second's figures gives every change's own effect from one run. These runs were not verified.

## First run

226 seconds with one primary down. The mean second had a p50 of 21.6 ms and a p99 of 54 ms. Effects are in percent; their standard errors are about 1.0, 3.5, 0.3 and 0.4.
Packets are all TCP segments that a primary's machine sends, the tunnels' included.

| Change | p50 | p99 | A primary's CPU | Packets | Kept |
|---|---|---|---|---|---|
| Direct reads bypass the gateway | -3.3 | -2.2 | -1.0 | +0.8 | Yes |
| Epoch fetches travel in the data connections' packets | -5.3 | -6.7 | -0.2 | -11.3 | Yes |
| Those packets then leave at once | +0.5 | +4.5 | +0.2 | +5.8 | |
| A process writes to all sockets at the same instants | -0.5 | -3.3 | -0.9 | +1.6 | Yes |
| The generator starts operations every 0.4 ms, not every 1 ms | -3.4 | +2.0 | +0.4 | +0.4 | Yes |
| All flush intervals times 0.6 | +2.3 | +12.9 | +1.5 | +13.4 | |
| Only the clients' intervals halved | +0.2 | +2.1 | +0.7 | +4.8 | |
| Entries and fetches 1 interval apart, not 1.5 | +0.2 | +0.6 | +0.6 | +2.3 | |
| The gateway is not paced | -1.9 | -2.8 | +0.9 | +0.3 | |
| A stream's goroutine runs an idle gateway's batch itself | -2.5 | +2.5 | -0.2 | +0.1 | |
| Workers' batches 1 ms apart, not 0.5 | +2.2 | +0.1 | -2.0 | -0.1 | |
| Writes to the standby 25 ms apart | -0.7 | +0.4 | +0.3 | -1.8 | |
| One system call for all TLS records of a gRPC write | -0.4 | +0.2 | -0.2 | -0.4 | |
| `SCHED_BATCH` in the generators | -1.8 | +2.5 | -0.5 | +0.6 | |

I expected the epoch's wait for the data connection to cost latency, since every one-shot commit waits for a fetch. It was the largest gain.
Aligned writes lowered the p99 by a further 16 ± 7% in the seconds that had both, though that is the largest of seven interactions that I fitted.
The generator's shorter interval removes measurement error, and is no gain of the product.

A fetch that is 20 ms old is repeated on the control connection. If that one wins, fetches stay there for 250 ms, so a blocked data connection cannot stop them.
Below a round trip of 1.5 ms, they always use the control connection, because the wait would be several times the fetch. That limit is reasoned, not measured.

## The bypass

| Option | Verdict |
|---|---|
| Several gateway loops | Not built. Prepare windows, admission and fetch numbers are per node, and each loop would fetch its own epochs. |
| Single-shard commits bypass it too | Not built, for the same state. After the other changes, a pass takes 0.3 ms. |
| **Only successful reads of one key** | Chosen. The gateway takes over after any failure, so there is no second implementation of timeouts, redirects and budgets. |
| A leaner framing than gRPC | Not built. gRPC's reader and writer take 3.4% of the CPU, most of it in system calls and TLS, which would stay. |

The one new rule is that the fetch number must be read after the request has arrived and raised before that fetch is sent (T1). The simulator delays a bypassed read
by up to four network delays, so that the fetch's result can overtake it.

Pages of more than 512 rows are now merged outside the loop too. That has no figure of its own.

## Second run

195 seconds on other machines, with the bypass. The mean second had a p50 of 23.5 ms and a p99 of 47 ms. The standard errors are as before.

| Change | p50 | p99 | A primary's CPU | Packets | Kept |
|---|---|---|---|---|---|
| The client compresses its batches | -2.3 | -11.0 | +0.8 | -0.9, and -57 from a generator | Yes |
| One system call for all TLS records of a gRPC write | -2.6 | -3.6 | -0.3 | -1.1, and -4 from a generator | Yes |
| Fetches in the data connections' packets, again | +0.8 | -3.6 | -1.2 | -10.5 | Yes |
| Aligned writes, again | +0.9 | -1.2 | -0.1 | 0.0 | Yes |
| All flush intervals times 1.75 | +10.1 | -2.2 | -4.0 | -14.3 | |
| Entries and fetches 2.5 intervals apart | +1.2 | -4.3 | -2.0 | -1.5 | |
| Lock owners' requests and grants wait like all others | +1.4 | +3.3 | -1.0 | -0.5 | |
| An urgent write replaces the next regular one | +1.3 | +5.1 | -0.5 | -0.6 | |
| The gateway is not paced | -2.1 | +0.2 | +1.3 | +0.3 | |
| All loops' batches twice as far apart | +2.9 | +0.4 | -1.5 | -0.2 | |
| Writes to the standby 25 ms apart | -2.3 | -0.3 | -0.3 | -2.1 | |

The first run had flattered two of its winners. Shared packets reliably save a tenth of the packets, but their gain in latency was about half as large over both runs,
and a gain from aligned writes is not shown. It had also hidden the gain of combined TLS records, which I had dropped after it.

The generators were part of the tail, through the bytes that they send. Compression costs a generator 4% more CPU, so a node does not invite it on loopback.
All effects are differences of logarithms, so -57 is 44% fewer packets.

## `Update` against `Submit`

Switched in the same way for 31 s, a generator at 75,000 commits/s needed **1.44 times** the CPU through `Update` (the limit is 1.2), at the same latency.
On five shared cores at 20,000 commits/s, the ratio was 1.21 and 1.23. There, the difference was the goroutine per transaction: its stack, its two wake-ups and its exit.

## Result

f7b3f28, before a rebase, on 6 + 2 machines with two generators of one `Client` each, in single runs. This set of machines was slower than those above. Times are in ms.

| Run | Commits/s | Misses | p50 | p99 | Lag p99 | Floor's p50, p99 |
|---|---|---|---|---|---|---|
| 150,000 for 60 s, one primary down, verified | 150,019 | 0 | 29 | 67 | 358 | 17, 30 |
| 300,000 for 30 s, with profiling, verified | 300,088 | 5,220 | 70 | 221 | 446 | |
| 24,000 in flight per generator for 30 s | 363,000 | | | | | |
| 1,300,000 offered for 60 s | 332,000 | | | | | |

**The p99 targets of 50 and 150 ms are missed**, and the primaries spend 123 µs per commit in the first row. At 3.6 times the capacity, goodput is 92% of it.

A third random comparison, at 300,000 commits/s, was too noisy to show any effect on latency. One generator's median second had a p99 of 148 ms. The other lost 0.75 cores to its host on
average, fell 2 s behind, and caught up. At 150,000 commits/s a generator and its tunnels fill 5 of 8 cores, so that rate needs more than two of them.
