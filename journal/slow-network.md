# A node with a slow network or a throttled CPU

## Problem

A [slow disk](slow-disk.md) drained its node, and a busy node shed leaderships. Nothing noticed a node whose messages were only late.
With 60 ms added to what the control leader receives, the site's median latency went from 24-51 ms to 190 ms.

## Design

Heartbeats echo their send times, so each node knows its round trips without a common clock. It reports the lower median over its
neighbors, which one slow peer does not raise, and the third lowest of the last ten such samples. The disk's verdict then applies: 20 ms, and four times
that of most peers, for a second. A median over time was rejected on paper, because draining a node that is merely busy would overload the rest.

## Measured

One run each, on three cores of a machine with a load average of 20 to 50.

| Fault on the control leader | p50 before | Until the handover | After it |
|---|---|---|---|
| `drill slow-network --rate 5000 --shards 16`, 3 primaries | 24-51 ms | 188-195 ms, for 2 s | 31-55 ms |
| `SIGSTOP` for 80 ms of every 100, 6 primaries, 2,000/s | 25-41 ms | 64-106 ms, for 3 s | 22-37 ms |
| The same with shedding permitted | 31-54 ms | 54-107 ms, for 6 s | 21-26 ms |

The slowest transaction of the first row took 2.25 s. The verdict did not fire on separate machines in the large and saturated runs (45 node logs).

The last two rows showed two things. Shedding moved nothing, presumably because a lightly loaded process is mostly stopped between its batches.
And the samples drifted slowly from 20 to 90 ms: the pauses had almost the period of the heartbeats, as a container's CPU quota has exactly. A sample is now at least
half of the agent's longest pause in its interval. That is covered by a test of all phases, and was not measured on processes.

A failed experiment: twelve busy loops on one node's core doubled the median, but that node's round trips stayed at its peers'
(3-15 ms), and it neither drained nor shed. The loops may have slowed the other nodes' cores as much. A node that only gets a smaller share of CPU is still left to shedding.
