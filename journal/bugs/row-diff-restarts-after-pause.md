# A row diff within a site started over after each silence of 10 s

**Found by** a reviewer (a model), by reading the code.

**Symptom.** A replica whose source paused repeatedly never caught up.

**Cause.** Both sides ended the transfer after a fixed timeout, although the replica had no better source.

**Fix.** The source keeps the transfer for 5 minutes, unless another one needs its slot. Once it has made progress, a voter waits that long for a live leader. Other replicas have other sources, so they start with 10 s and double the timeout after each stall. Letting them wait too kept a learner from its fallback source.

**Cost.** If a replica dies during a transfer, the source keeps its snapshot for [up to 5 minutes](dead-diff-target-holds-tables.md).

**Tests.** `shard`: `TestRowDiffWithinSiteResumesAfterPause`.
