# Client: detecting a silent node

**Problem.** A paused or powered-off node produces no error, and a commit sent to it must be resolved elsewhere within
the 1.5 s stall target.

| Option | Verdict |
|---|---|
| A timeout per request | Not built. It cannot tell a dead node from a lock queue or a 16 MiB commit, and costs a timer per request. |
| gRPC keepalive | Not built. The library's minimum interval is 10 s, and the transport answers it even if the gateway is stuck. |
| A `get_topology` probe on the stream after silence (chosen) | It takes the same path as requests, and refreshes the routing table. |

The detector counts 50 ms ticks instead of reading a clock, so a pause of the client is not blamed on the nodes. It
counts socket reads instead of messages, so a slow 32 MiB response is not silence. Large uploads extend the probe's
timeout. A false alarm costs one resolution per pending commit, never a wrong answer.

A node that is cut off from its peers answers probes. It is avoided after three consecutive failures, and when two nodes
claim a shard, the claim that more nodes confirm wins.

**Measured.** The slowest call of 18 writers on 8 shards, all adding to one counter, with one fresh cluster for each of
the three primary nodes, on an overloaded machine. The counter equalled the acknowledged commits in every run.

| Fault | Node 1 | Node 2 | Node 3 |
|---|---|---|---|
| SIGKILL | 68 ms | 224 ms | 70 ms |
| SIGSTOP | 572 ms | 572 ms | 568 ms |
| Cut off from its peers | 394 ms | 360 ms | 22 ms |

A first version of this measurement reused one cluster and showed 46-63 ms for pauses. Each node had just been
killed and restarted, and presumably led no shard yet.

## A collapse on hot rows

The first run of 200 `GetForUpdate` writers on one row failed after 30 s, while 20 writers took 39 ms. The queue was longer
than the gateway's 200 ms retransmission timeout, each retransmitted `Lock` joined the queue again, and the duplicate was
later granted to an owner that had finished, which idled the row for the lock's 500 ms lifetime. A waiter whose caller had
given up had the same effect. The leader now keeps one queue entry per owner, and an unlock cancels it. 200 writers take
560-630 ms, linear in their number.
