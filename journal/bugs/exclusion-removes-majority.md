# With one dead node, the exclusion of a flapping or stalled peer took a group's majority away

**Found by** an independent tester (a model), on the fixes to failure detection. It was a regression of 1199ddd, and in no release.

**Symptom.** With one node of five dead and a flapping link between two others, their shard committed nothing for 25 to 28 s. With one node of three dead,
a loss of large packets for 1.6 s left commits undecided for 5.4 s. A dead node and a repeatedly pausing one reduced the commit rate.

**Cause.** The exclusion after repeated silences checked only for a majority of the site, which can outlast that of a shard. The exclusion after a data stall checked nothing.

**Fix.** Both go through `excludePeer`, which refuses if a shard or the control group has no majority without the peer. That includes the previous voters of a moving shard.
Either end of the link may be the faulty one, so the peer is needed only if the dead nodes of both ends say so. A running exclusion ends at the first heartbeat at which the peer is needed.
The two cases now have gaps of 1 s and 1.6 s.

**Cost.** While a group needs a faulty peer, that peer also keeps its leaderships of other shards, so their transactions can stay in doubt until its fault ends or the dead node is back or replaced.
With one or two replicas, every node that has a replica is needed.

**Tests.** `TestFlappingLinkIsExcludedUnlessGroupNeedsIt`, `TestDataStallExcludesNoPeerThatMajorityNeeds`, `TestExclusionEndsWhenMajorityNeedsPeer` and `TestPausingNodeStaysIfMajorityNeedsIt`.
