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
| **About √N relays on the connections' goroutines** | Built, from 25 nodes. They add a round trip, which a smaller site's control nodes do not make up for. |

A relay asks for one epoch per request, because a transaction ID has only 32 random bits beside its epoch. It passes on the responses themselves, so the gateway's
majority check and clock comparison are unchanged. It has no timer: a gateway repeats an unanswered fetch directly after 20 ms, and tries the next node of its group after 100 ms.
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

## A question for 100 machines

Local nodes share their cores, so they cannot show whether the control nodes of a large site are still the busiest, or what the relays' round trip costs.
