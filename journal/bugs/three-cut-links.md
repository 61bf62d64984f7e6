# Three cut links made all voters of a shard withdraw, which could stop all writes

**Found by** a reviewer (a model), by reading the code.

**Symptom.** With the links 1-4, 2-5 and 3-6 cut, writes stopped in some runs.

**Cause.** The higher end of each link withdrew, so the shard on the nodes 4, 5 and 6 had only withdrawn voters. Writes stopped if its leader was the one that the control leader could not reach, because the watermark then got no report. Which nodes led depended on the time between the cuts: with 0.3 s or 2 s the writes stopped, and without a pause they mostly continued.

**First fix.** Every node derived the same list of failed links from the heartbeats, and selected the ends that left the fewest groups without a node that could lead. Here those are 2, 4 and 6. With more shards, [no selection works](three-cut-links-with-64-shards.md).

**Fix.** [Forwarding](../forwarding.md) has replaced that search.

**Test.** The scenario `three-cut-links`.
