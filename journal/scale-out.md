# Scale-out: packets per node, and 100 nodes

## Problem

On 36 + 12 machines the median was 80 to 110 ms, with no loop saturated: the
[network queued packets](performance.md#48-machines). Spacing all data writes by 5 ms had helped little.

## Where the packets came from

The development machine was too loaded to run that traffic. So the table is calculated, for 28,000 commits/s per
node, 10 generators and a round trip of 4 ms. It counts what one node sends per second.

| Kind | Before | After |
|---|---|---|
| Prepares, votes and decisions: about 2,000 messages per peer, from batches 0.5 and 1 ms apart | 38,000 to 35 peers | 10,000 |
| Raft and leadership confirmation | In the same writes, to 18 peers | 4,000 to 6 peers |
| Responses to clients | 12,000 | 5,000 |
| Epoch fetches, and on a control node their answers | 750 and 8,750 | The same, but no more at a shorter round trip |
| Heartbeats, leader announcements and reports | 900 | 500 |
| Change batches | 400 | 400 |
| Pure TCP acknowledgments on peer connections | Up to one per packet received | Few |

One overloaded local run of 12 nodes did confirm two things. `ss` showed 1,254 pure acknowledgments for 1,862 data
packets per node: each node sent on its own connection, so no data could carry them. And prepares, votes and
decisions were 11,500 of 16,000 messages, with 2,700 queries from the overload and 900 Raft messages. I had expected
heartbeats and watermarks to matter, and they are 2%.

## Options

| Option | Verdict |
|---|---|
| One socket per pair and lane | Built. Both nodes may still dial, and the higher ID moves to the other's socket, so no handshake has to settle a race. |
| Delayed acknowledgments by socket option | Not built. The option does not stick, and a sender that is limited by its congestion window would stall for 40 ms. |
| Followers among six neighbors | Built. A failed node's leaderships go to six nodes, as in a site of seven. |
| A fixed spacing per connection | It also delays Raft, twice per entry, and small sites pay for nothing. |
| A token bucket per node, with Raft exempt | Built, and reused for client streams at both ends. The interval follows from the number of waiting connections. |
| Relaying through one node per cell | Not built. It would cut 35 peers to 10, but add two hops to each cross-shard commit and send its bytes twice. Rounds cost one interval and no bytes. |
| Epoch fetches through a tree of gateways | Not built. It adds a round trip to every operation. A minimum interval per gateway bounds the same load. |

The first limiter waited until its whole debt was repaid. One fast connection would then have stalled for 2 ms at a
time; it now waits only until the debt is within the burst. The first fetch interval applied from 32 calls in flight.
With 32 closed-loop callers all waiting for that fetch, only the next tick would have started it. It now counts the
calls that are past their fetch. Both were found by reading, not by measuring.

### Measured

| Run | Pure acknowledgments per data packet | Writes to peers per commit |
|---|---|---|
| Before: 16 local nodes, overloaded | 0.65 | |
| After: the same | 0.24 | |
| After: three of 36 primary machines, at an estimated 700,000 commits/s in all | 0.23 to 0.28 | 0.43 to 0.48, and 0.71 on a control node |

The calculation had 1.4 writes per commit before. But the median of that run on 48 machines was still 93 ms, and 73 ms
with half the write rate and fetches 6 ms apart. The tunnels' own connections, which split our packets into 1,400
bytes, had median round trips of 5 to 10 ms, and ours 8 to 18 ms. So I was wrong to expect that fewer packets alone
would bring the round trip back to that of eight machines.

The table's rates were then lowered to 7,000 writes to peers, 2,500 messages to clients and 7,000 from a client, with
0.2 ms per node between fetches. With those, 700,000 commits/s on 36 + 12 machines were stable at a median of 62 ms and
a p99 of 160 to 200 ms. At 1,000,000 the worker with the hottest account saturates.

The limit on client streams also capped sequential callers, who send nothing until they are answered: eight clients
that read one key got 2,256 and 2,383 reads/s. With streams below 8 requests in flight exempt, they got 4,611 and 5,007,
at a load average of 60. The runs on separate machines were made before that exemption.

### Growing a site

Adding nodes moves as few replicas as possible, which destroys the ring. Breaking ties toward existing peers keeps
most of it, at the same number of copies:

| Growth | Replication peers without the tie-break (mean, maximum) | With it |
|---|---|---|
| 36 to 37 nodes, 288 shards | 7, 24 | 6, 17 |
| 6, 12, 24, 36 nodes | 12, 20 | 8, 11 |
| 50 to 100 nodes, 1,024 shards | 20, 26 | 10, 23 |

With fewer peers, swapping a leader with one of its followers got stuck at 7 to 9 leaders per node. A search for
chains of swaps reaches 8 everywhere.

## 100 nodes and 1,024 shards on one machine

75 primary and 25 standby nodes started in 8 s at the first attempt, in 11 GB. What grew faster than the site:

| What | Growth | Change |
|---|---|---|
| Heartbeats and leader announcements | Nodes squared: 990 of an idle node's 1,100 writes a second | Only neighbors and control nodes keep 100 ms. Idle CPU went from 13.9 to 8.9 cores, at a load average of 190 and 250. |
| A client's work after a leader change: every node reports it, and each report rescanned every node's member list | Nodes cubed, under the routing lock | Equal lists are shared, and confirmations are counted only for contested shards |
| Topology probes, once a second per connection | Nodes times shards, per client. With the row above, 16% of a generator's CPU at 1,000 commits/s. | None on a connection with traffic |
| A standby shard that hears nothing for 200 ms searches all primary nodes every 100 ms | Shards times nodes, just when the primary is slow: 768,000 messages a second (calculated) | Both times grow by 10 ms per node |

After these changes, one run per size on an otherwise idle machine with 32 cores. Each size is a
`local up` with 512 MiB per node (the default for 6 nodes), then `bench --rate 1000 --duration 8s --warm-up 2s
--scale 0.01 --kill-node-at 4s`, which kills the control leader. All four verified, with no miss.

| Primary + standby nodes | Shards | Start | Idle cores | Memory | Sockets | Cores at 1,000 commits/s | p50 | p99 | Longest stall |
|---|---|---|---|---|---|---|---|---|---|
| 3 + 3 | 64 | 1.0 s | 0.32 | 0.6 GB | 401 | 3.5 | 2 ms | 4.5 ms | 31 ms |
| 18 + 6 | 256 | 1.4 s | 1.5 | 1.9 GB | 2,840 | 12.8 | 5 ms | 17 ms | 32 ms |
| 36 + 12 | 512 | 2.4 s | 3.7 | 4.4 GB | 8,043 | 19.4 | 12 ms | 34 ms | 69 ms |
| 75 + 25 | 1,024 | 7.3 s | 9.8 | 10.4 GB | 37,442 | 27.6 | 40 ms | 223 ms | 392 ms |

The largest size nearly saturates the machine. The same runs at a load average of 190 to 280 also verified, with
stalls of 58, 80, 109 and 301 ms, and the client's CPU stayed between 395 and 463 µs per commit at every size.

With 24 primary nodes and TLS, the drills `pause-node` and `partition-node-one-way` kept every promise. Their stalls
of 1.2 and 1.7 s say little, since the median was about 200 ms at a load average of 370.

Left as they are: sockets (quadratic in all, 233 on a primary node), the status broadcast, whose interval already grows with nodes
times shards, and the control leader's pass over all shards (4% of a core). Close records are linear in the shard
count but dominate at low load: about 0.25 cores per node at 1,000 commits/s.

Reading the beacon code after some nodes drained at start-up showed a latent fault. Probes to the other site's nodes
went only in beacons without details, and a leader that ran less than five times a second sent no such beacon. All
those nodes would then have drained. Whether that caused the drains, or the slow first dials did, is not known.

## Placement on the sequencer's loop

`Rebalance` delays every epoch while it runs. A background job would need its inputs copied, and its outdated results discarded, at each of its callers. So it was made cheap instead.
I expected the search for each replica's move to dominate, but indexing the replicas by node only halved the time. The rest was a map in the search for leader swaps, which also ran for nodes that had nothing to give.
The old and the new code gave equal placements for 5,000 random sites. `BenchmarkRebalance` has 1,024 shards; these are three runs on a loaded machine, in ms:

| Nodes | Before | With the index | And without the map |
|---|---|---|---|
| 50 to 100 | 95 to 120 | 45 to 55 | 11 to 16 |
| 100 to 99 | 11 to 15 | 9 to 11 | 1.0 to 1.8 |
| 100 to 50 | 16 to 30 | 20 to 29 | 1.7 to 2.7 |

## Idle cost per node

`scripts/measure-scale.sh`, three runs each, with all nodes on four cores of a loaded machine. Sharing cores merges wake-ups, so the CPU figures are low.

| Nodes | Shards | Median primary node | Busiest primary node | Median standby node |
|---|---|---|---|---|
| 3 + 3 | 64 | 0.11 to 0.12 cores, 240 socket writes/s, 135 kB/s | 0.13, 380, 150 | 0.09 to 0.10, 160, 64 |
| 19 + 6 | 256 | 0.10, 735, 114 | 0.15 to 0.16, 2,000, 1,245 | 0.10, 425, 132 |

The median node's CPU is flat. Its writes triple, as its replication peers grow from two to at least six. 100 nodes do not fit on four cores, and were not measured again.
By the code, two costs still grow with the site: a primary node probes each standby node 6.7 times a second, and sends each distant peer at least two heartbeats a second.
At 75 + 25 nodes, that is about 300 messages a second, and 500 replies from a standby node. Probing only stream peers was not built: a node drains if a neighbor reaches
a superset of its standby nodes, and that comparison needs equal probes.
