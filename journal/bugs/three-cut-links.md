# Three cut links made all voters of a shard withdraw, which could stop all writes

**Found by** a reviewer (a model), by reading the code.

**Symptom.** With the links 1-4, 2-5 and 3-6 cut, writes stopped in some runs.

**Cause.** The higher end of each link withdrew, so the shard on the nodes 4, 5 and 6 had only withdrawn voters. Writes stopped if its leader was the one that the control leader could not reach, because the watermark then got no report. Which nodes led depended on the time between the cuts: with 0.3 s or 2 s the writes stopped, and without a pause they mostly continued.

**Fix.** Every node derives the same list of failed links from the heartbeats, and selects the ends that leave the fewest groups without a node that can lead. Here those are 2, 4 and 6.

**Cost.** The search covers up to eight links. Beyond that, or if every selection withdraws all voters of some group, writes [can still stop](three-cut-links-with-64-shards.md).

**Tests.** The scenario `three-cut-links`, and `TestWithdrawalsLeaveEveryGroupANode` in `control`.
