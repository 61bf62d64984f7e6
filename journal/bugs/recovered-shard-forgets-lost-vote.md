# A slow `node recover` dropped an intact shard's part of an acknowledged commit

**Found by** a model that read the code, and reproduced in the simulator.

**How it showed.** Only lost replicas had one vote of a cross-shard commit, and an intact shard had the other, undecided. If the fork came over 30 s after the shard was re-formed, the commit had no entry.

**Cause.** The recovered shard raised its GC threshold above the transaction's ID. It then answered "forgotten", which aborts an undecided participant (C4).

**Fix.** A recovered shard keeps its GC threshold until its fork.

**Test.** `TestSlowRecoveryExportsPrepareOfIntactShard`, with a mutant.
