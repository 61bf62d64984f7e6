# A slow data connection between two nodes held the cut until all writes stopped

**Found by** a verified `freight` run at 400,000/s on 16 + 6 machines at 0172053e, with the nodes 2 and 22 dead.

**Symptom.** The cut stood for about 12 s, while other transactions committed at a p99 near 200 ms. The lag limit then refused writes for 5 s. Nothing was lost.

| The logs show | Inference |
|---|---|
| The pin was shard 42 on node 12, then shard 24 on node 16. While writes were refused, only those two nodes throttled requests. | The fault was between them. |
| `shard 18 did not report the transaction's state within 2s`, and `node 16 got no answer from a shard leader within 5s` | Resolution ran, and its queries were not answered. |
| Neither node logged a change of liveness, a route or a data stall. | Heartbeats arrived, and TCP had no timeout. |
| With almost no load, shard 24's count fell only from 119 to 36 in about 3 s. | A backlog drained slowly, which a lack of CPU does not explain. |

The run recorded no leaders, queue lengths or socket statistics. So the slow connection is an inference, and why it was slow is unknown. Node 16 had 17% steal time.
The first guesses were leader moves away from node 9, and the starvation of `TestStarvedNodesResolveTransactionInTime`. Neither explains why just two nodes were affected.

**Cause.** A leader has only its own gateway resolve a transaction, and that gateway used only its direct data connections. The failure detector notices a data stall
only by TCP's timeout, which a connection that makes any progress never reaches.

**Fix.** From deployment version 4, a query that is unanswered for 800 ms is also [forwarded](../forwarding.md) through a third node, and again at 1.6 s. The destination returns its answer through the same node.

| Option | Verdict |
|---|---|
| Send `InDoubt` to another gateway | Not built. Peers do not exchange that message, so it would be a new format. |
| Report unanswered queries as a data stall | Not built. One end would withdraw, and a backlogged shard would cause that at peak load. |
| Forward all messages of such a link | Not built. It needs the round trip of the data lane, and a verdict that an overload does not trigger. |
| Forward overdue queries and their answers | Chosen. It needs no verdict, and adds at most two queries to the five of one attempt. |

Deployment version 5 [detects and forwards such a link](slow-node-blocks-resolution.md). Before it, transactions between the two ends still time out while the connection is slow, and each holds the cut for about 3 s: 2 s of prepares, and 0.8 s of queries.
The fix has run only in the simulator, which drops the lane's messages instead of delaying them.

**Test.** `TestResolutionDuringUndetectedDataStall` failed on all 8 seeds without the fix, and passes 200 with it.

**The run's other stalls** look different. At 75 s, node 5 drained for a slow disk, and the lag reached 2.7 s with the standby's nodes 19 to 21 named as slow to receive. At 150 s, the shards 25 and 41 had no leader
while the nodes 8 and 9 had slow disks, until about the time that node 2 returned. Shard 25 had a replica on node 2, so it probably lacked a majority.
