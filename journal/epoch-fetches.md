# Epoch fetches: the wait, and large sites

## Problem

At 300,000 commits/s on six machines, a call waited 14 to 21 ms for its epoch, while the stage `confirmation` had 4 to 13. On 80 nodes, a fetch took 32 ms of a
34 ms commit at only 20,000 commits/s, and the three control nodes were the busiest machines, because every gateway asked all of them.

## Why a fetch took twice a confirmation

| Cause | Share |
|---|---|
| The stages measure different things. `epoch` begins when a call arrives. `confirmation` begins when a read has finished, and a bound read's round has run beside its fetch by then. | Most of it: against a whole round, the fetch already took only 0.8 to 1.2 times as long. |
| A fetch was held back until the previous one was 1.5 write intervals old, and then waited for the next write too. | 0.75 intervals, which are a fifth of a round trip |
| It passed the agent's mailbox and the end of its batch, which on the leader includes the pass over all shards. | Grows with the site |
| It needs the leader, where a confirmation needs the faster of two followers. | Everything, when the leader is on the slowest machine |

## Options

| Option | Verdict |
|---|---|
| Answer on the connection's goroutine | Built. The agent publishes a view after each batch. A vote can leave from the log's goroutine before that, so the write of a term withdraws the view. |
| Two fetches per write interval while they share the writes of data | Built. They cost no packet. |
| A leaderless sequencer ("Timestamp as a Service") | Not built. It takes one round trip to *all* servers, or two to a majority. Beside a slow node that is twice a confirmation, and a leader on a fast node needs one. Fences, read leases and continuations also ride on the leader's answer. |
| Move the sequencer to a faster machine | Built. See [slow machines](slow-machines.md). |
| The leader broadcasts epochs | Wrong without a clock: a gateway cannot know that an epoch was issued after its call began. |
| A relay that treats a request as one of its gateway's calls | Not built. It would add two waits in a busy mailbox. |
| **About √N relays on the connections' goroutines** | Built, from 48 nodes. They add a round trip. |

A relay asks for one epoch per request, because a transaction ID has only 32 random bits beside its epoch. It passes on the responses themselves, so the gateway's
majority check and clock comparison are unchanged. It has no timer: a gateway repeats an unanswered fetch directly after 20 ms or twice its usual time, and tries the next node of its group after 100 ms.
Changing the relay whenever the direct answer came first was rejected on paper, since an overloaded site would then have ended with every node as a relay.

`relay.pml` checks T1 and the uniqueness of epochs across an election. It fails if a request joins a fetch in flight, if gateways share an epoch, if a view outlasts a vote, or without the majority.

## Result

Six local nodes on six shared cores at 20,000 commits/s, with a delay of 1 ms before each delivery. One verified run each, in ms:

| | `epoch`, by node | `quorum` | p50 | p99 |
|---|---|---|---|---|
| 36b4e663 | 6.2 to 9.0 | 13.5 to 14.2 | 34 | 119 |
| The first two options | 5.7 to 7.5 | 11.6 to 12.0 | 27 | 68 |

`quorum` fell as much as `epoch`, so this pair does not separate the change from the machine's noise.

Six machines with 8 cores and TLS, without a standby, one verified run each. A temporary patch in both versions timed a whole round of confirmation per shard every 50 ms,
which may include one batch before the round starts. Means in ms, by node:

| | `epoch` | A round | Their ratio |
|---|---|---|---|
| 36b4e663, 150,000 commits/s | 4.2 to 8.4 | 5.0 to 7.9 | 0.84 to 1.06 |
| New | 4.7 to 7.3 | 5.3 to 7.8 | 0.82 to 1.04 |
| 36b4e663, 300,000 commits/s | 6.3 to 14.2 | 6.6 to 11.6 | 0.87 to 1.22 |
| New | 5.7 to 12.0 | 7.1 to 11.6 | 0.78 to 1.04 |
| New, 150,000, from 4 s after 16 busy loops began beside the control leader | 5.7 to 8.5 | 5.5 to 8.3 | 0.97 to 1.11 |

On these machines the sequencer happened to be on a fast one, and the change did not move the median at 300,000 commits/s (31 ms before, 33 after).

## Large sites

Local nodes share their cores, so they cannot show whether the control nodes are still the busiest, or what the relays' round trip costs. 80 + 20 machines with 2 cores, TLS and 1,024 shards ran one build with
and without relays. Each row is one verified run, of 8 s at scale 0.1 or 25 s at scale 0.5. Times are in ms, and the stages are the median node's means.

| Offered | Relays | p50 | p99 | Misses | `epoch` | `quorum` | Idle cores: median node; control nodes | Packets a second: median node; control nodes |
|---|---|---|---|---|---|---|---|---|
| 20,000/s | No | 92 | 264 | 0 | 68 | 10 | 0.70; 0.17 to 0.27 | 4,500; 7,400 to 8,800 |
| | Yes | 72 | 184 | 0 | 49 | 9 | 0.57; 0.12 to 0.32 | 5,000; 6,800 to 7,700 |
| 150,000/s | No | 189 | 5,014 | 65,328 | 91 | 30 | 0.28; 0.14 to 0.20 | 6,700; 6,800 to 10,300 |
| | Yes | 199 | 5,014 | 83,310 | 96 | 28 | 0.28; 0.08 to 0.23 | 6,800; 7,100 to 7,500 |

**That misses the target of a p50 of 50 ms and a p99 of 250 by far,** and is no better than the 154 and 1,794 ms that 36b4e663 had on other machines. The logged misses were in the lock queues of hot rows.
I had expected the fetches to be most of a control node's load. They were under half:

- The tunnel takes about 0.12 ms of CPU for each packet that a node sends and its share of the replies, so 7,000 a second saturate two cores whatever they carry.
- Each control node sends 790 heartbeats and 790 data probes a second, and receives as many. The leader also sent up to 2,500 updates and received 1,600 reports.
- A relay started a fetch every half round without a bound on those in flight, and every fetch above about 50 ms was repeated directly.
- Whichever node led the control group soon got the verdict of a slow disk or network, so the sequencer moved every 7 s. Its log writer waits behind the node's own work, which [the CPU verdict](slow-machines.md) leaves out.

Relays now start a fetch per round, with four in flight, and the timeout follows the fetches. A working primary's updates and reports are limited to about 800 a second each.
50 + 6 machines with 640 shards then had a p50 of 60 ms and a p99 of 168 at 20,000 commits/s. `epoch` was 28 ms and `quorum` 8, and the control nodes were about as idle as the others (0.36 to 0.45 cores, against 0.50).
The run without relays on those machines failed through a mistake in my script, so neither those changes nor the relays have their own figure at that size.
The limit of 48 nodes is a guess between the 36 at which [direct fetches worked](hot-shard.md#on-separate-machines) and the 80 at which they lost.

In that run, the group whose relay was the control nodes' neighbor waited 34 ms, and most others 20 to 30. A relay is now taken from the middle of its group, which was not measured.

Sending a control node's heartbeats to distant nodes at the lower rate would save about 1,100 packets a second on 80 nodes. It was built and dropped: a partial partition between two distant nodes
was then no longer settled within the 1.4 s that its test allows.

## What stands in the way

| Cost | Next step |
|---|---|
| A relayed fetch takes three times a replication. | Answer from control nodes that host no shard and send no probes. The initial placement must agree with earlier releases, so that needs a membership change. |
| Heartbeats and probes of a control node, and the leader's updates and reports, still grow with the site, the latter from 80 nodes on. | Send them through the relays too. |
| At 150,000 commits/s, every node sends about 4,000 data packets a second. Each prepare, vote and decision is a packet of its own among 79 peers. | Merge them per group of nodes, or let decisions wait for the next packet to their node. |
| The primaries still sent 21 packets per commit at 20,000/s, and 3.6 at 150,000/s. | The same |
| While a site has no leaders, each replica sends its `JoinRequest` to every node. With 49 nodes and 200 shards, the simulator had over 50,000 events pending, so its guard against amplification now scales with both. | Ask a few nodes at a time. |
