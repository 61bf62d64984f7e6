# The failure detector

## Problem

A stall must end within 500 ms of a kill and 1.5 s of a pause or partition, without false elections at peak,
on machines whose processes are sometimes starved for hundreds of milliseconds. Nothing relies on a lease, so a
wrong verdict costs only time.

## Options

| Option | Verdict |
|---|---|
| Raft's own timers, per group | Traffic grows with the shard count, heartbeats queue behind data, and the randomized timeout alone exceeds the target after a kill. Not built. |
| Phi accrual | Adapts to a history of delays, but starvation comes in bursts that the history does not predict, and the result is no bound. Not built. |
| SWIM gossip | Linear traffic, but verdicts take several rounds, and they are about a node, not about a pair. Not built. |
| **Heartbeats per node pair on their own connection, as CockroachDB's store liveness has** | Chosen. 100 nodes would send 1,000 small messages a second each, so [distant pairs send fewer](scale-out.md). |

## Rules, and the case behind each

- **A closed or refused connection counts at once**, silence after 400 ms, with a heartbeat every 100 ms.
- **Only a heartbeat that says "I hear you" keeps a peer alive.** A leader that can send but not receive would
  otherwise keep its followers content and commit nothing. The bit reports hearing, not the verdict, or two nodes
  that took each other for dead would never recover.
- **"I do not hear you" takes 200 ms to count.** A node that resumes from a pause finds a queue of such heartbeats.
  Its peers answer its first heartbeat at once, which clears them in time.
- **The detector's clock advances by at most 30 ms per tick.** After its own pause a node would otherwise declare
  everyone dead before reading its queue.
- **A log write that takes 500 ms makes the node hand over**, unless most peers report a stall too. With a shared
  disk, moving leaders only adds elections.

## What the first version missed

Verdicts per pair were assumed to be enough. A drill that cut only nodes 1 and 2 apart stopped the whole site:
each kept its leaderships with the vote of node 3, and neither could reach the other's shards. Now a node that
sees both ends tells one of them to withdraw (`internal/site/detector/partition.go`), unless a third node [forwards](forwarding.md) their messages.

## Measured

`plimsoll drill SCENARIO --rate 10000`, one run each, 32 cores at a load average of about 50:

| Scenario | Longest stall |
|---|---|
| `kill-node` | 144 ms |
| `pause-node` | 403 ms |
| `partition-node-one-way` | 658 ms |
| `stalled-disk` | 645 ms |

No other timeouts were tried. 400 ms leaves the pause target a margin of a second, which is the first thing to
spend if false elections appear.
