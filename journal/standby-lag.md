# Spikes of the standby's lag

## The problem

At 150,000 commits/s on 6 + 2 machines, the lag had a median of 130 ms and a p99 of 231 to 561 ms. TCP's slow start after a [leader's move](leader-balancing.md#the-cost-of-a-move)
explained the largest spikes, but after that change single seconds still reached 245 ms.

The machines use BBR. Unless it has seen a new minimum of the round trip for 10 s, it limits the connection to four segments for at least 200 ms and a round trip.
The cut waits for the slowest of dozens of connections, and each has its own timer.

## One connection

A script sent fixed messages through a TUN device with 60 ms of delay each way, for 30 s after 4 s of warm-up, once per row. "Reset" selects Reno and then BBR again every 4 s,
if the socket has no unsent bytes. That restarts the timer and keeps the window. The figures are the p99 and the maximum of the delay, in ms.

| Link | Load | BBR | Reset |
|---|---|---|---|
| MTU 60,000, as between the machines | 200 B every 8 ms, like the heartbeats | 62, 149 | 61, 63 |
| | 17 KB every 20 ms, like one shard | 61, 101 | 61, 62 |
| | Three times that | 101, 183 | 61, 63 |
| MTU 1,500 | One shard | 298, 403 | 61, 63 |
| MTU 60,000, 1% loss | One shard | 1,516, 1,616 | 220, 362 |
| | Three times that | 204, 225 | 218, 221 |
| MTU 1,500, 1% loss | One shard | 482, 534 | 224, 322 |
| MTU 1,500, 20 Mbit/s with a queue of 100 ms | The worst of four connections of 4.2 Mbit/s | 825, 1,003 | 78, 83 |

So the machines' large packets hide most of what an ordinary link would show.

| Option | Verdict |
|---|---|
| CUBIC or Reno on these sockets | Not built. An operator chooses BBR because they [collapse under loss](link-emulator.md#loss). |
| Every batch on two connections | Not built. It doubles the bytes on the link. |
| **The reset** | Chosen, for the control and data lanes between the sites. A connection with a backlog or a loss is left alone, since it may have a queue to drain. |

## On separate machines

150,000 commits/s for 40 s with four feed consumers, all verified, in the order of the rows. The new binary has the reset, the feed's shorter poll and the [catch-up window](large-run.md).

| Binary | Lag p50, p99 | Feed's delay p50, p99 | Commits' p99 | Misses |
|---|---|---|---|---|
| Old | 146, 449 | 262, 569 | 56 | 0 |
| New | 232, 688 | 500, 2,540 | 293 | **2,022** |
| New | 134, 379 | 234, 494 | 58 | 0 |
| Old | 146, 262 | 261, 397 | 49 | 0 |
| New, on other machines from here on | 130, 348 | 228, 481 | 63 | 0 |
| Old | 139, 352 | 276, 537 | 89 | 0 |
| New | 121, 350 | 211, 473 | 45 | 0 |
| New | 124, 172 | 217, 297 | 48 | 0 |

In 100 samples of three machines' sockets in each of the first four runs, a connection between the sites was sending with a window of four segments 58 and 54 times before, and never after.

In the second run, the host took 1.4 cores from one primary, which gave up eight leaderships. Another served three of the four feeds, and throttled commits for a shard.
I take the slow machine for the cause, because the round trips between the sites were normal, but have not shown it.

**The probes were not the cause of the large spikes.** The third run had none, a maximum of 471 ms, and nine moves of a leader. In each of the first four, some connection had been limited by its receive window for 0.7 to 1.1 s.
The last run is the only one in which no node shed a leadership, and the only one with a p99 below 250 ms. So a move probably still costs lag, although the slow machine that causes the move is not ruled out.
A larger initial receive window is the next thing to try. The gains of the reset and of the poll were not measured separately.

## What the feed adds

The confirmation needs 60 ms to return, and the control leader's update up to 10. The feed then waited for a tick and for its poll, every 40 ms. It now polls every 20 ms, and as soon as the update arrives.
The watermark's reports and the followers' postponed applying are on a path that is about 100 ms shorter than the confirmation's, so I left them alone.
