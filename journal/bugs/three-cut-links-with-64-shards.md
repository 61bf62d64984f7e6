# With 64 shards on six nodes, three cut links can stop all writes

**Found by** an independent tester (a model), on the fix for three cut links.

**Symptom.** With the links 1-5, 2-6 and 3-4 cut, the watermark stops, and writes are refused until a link returns. Every group has a connected majority.

**Cause.** The nodes that keep their leaderships must all reach each other, so they include at most one end of each link. The other three ends must not be the voters of a group. But 64 shards use 18 of the 20 triples of six nodes, and for 6 of the 15 sets of three disjoint links, all eight selections withdraw a whole group. Its leader is then unreachable from one remaining node. If that node leads the control group, the watermark gets no report.

**Fix.** By that count, no selection of withdrawals helps. The ends of a failed link now exchange their messages [through a third node](../forwarding.md), and neither withdraws.

**Tests.** The scenario `three-cut-links-with-64-shards`, and `TestEveryNodeCommitsWithFailedLinks` in the simulator.
