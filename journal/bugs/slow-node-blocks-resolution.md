# A node or connection with little bandwidth kept transactions in doubt

**Found by** independent testers (models), on commits and on link faults.

**Symptom.** With one node of three limited to 10 Mbit/s, keys on the healthy leaders stayed locked for 15 to 18 s, and `status` showed the node as up. One data connection with a delay of 3 s also missed P3.

**Cause.** The failure detector saw only heartbeats, which have their own connection, and TCP's timeout, which a connection that makes progress never reaches. Queries waited behind megabytes of appends.

**Fix.** From deployment version 5, a probe on the data connection accompanies each heartbeat. The difference between their send times is the connection's lag. A lag of 800 ms that is four times the site's median
stalls the link, which is then [forwarded](../forwarding.md). A node with two such links to peers that suspect fewer links drains, gets no route, and is deposed.
The longest resolution took 1.3 s beside the slow node, and 0.12 s beside the slow connection.

| Option | Verdict |
|---|---|
| Feed the data connection's round trip into the verdict on a slow network | Not built. That only drains, and a handover needs the slow connection. Its median also ignores a single link. |
| The plain difference of the send times | A resumed node reads its heartbeats first, and excluded all peers. The lag now grows no faster than the detector's clock (`TestOwnPauseIsNoDataLag`). |
| A fixed limit | An overload of all nodes would exclude them. The comparison with the median prevents that, and has a mutant. |

**Cost.** One small message per heartbeat, and a data connection between every two nodes of a site. A node that does not read its data connections for 800 ms, while most others do, loses its leaderships for at least 4 s.

**What remains.** A stalled link carries only probes, so one with little bandwidth returns 4 s after its queue has drained, and stalls again. Nothing is detected if half of the nodes are slow.

**Tests.** The simulator now has connections with limited bandwidth: `TestSiteServesBesideNodeWithLittleBandwidth` with its mutant, and `TestEveryNodeCommitsWithSlowLinks`. `control` has `TestDataLagStallsOnlyLinksThatAreSlowerThanMost`.
The scenarios are `slow-node-blocks-resolution` and `slow-data-connection-delays-resolution`.
