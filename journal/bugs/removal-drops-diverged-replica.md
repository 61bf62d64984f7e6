# `node remove` did not wait for a diverged replica's export

**Found by** a model that read the code, and reproduced in the simulator.

**Symptom.** The operator removed a node whose stopped diverged replica was still exporting the only copy of an acknowledged commit. The commit was neither live nor exported.

**Cause.** That replica is in no group, so no move waited for it, and a shard's leader accepts pages only from members.

**Fix.** Until its export ends, the replica counts as one [spooled page](removal-drops-spooled-commits.md). The removal's messages call it that too.

A replica counts only once it has detected the divergence, so a started node [also stays](removal-drops-spooled-commits.md) until it has compared each replica with its group.

**Cost.** The removal takes as long as the export. It needs `--force` if the node has died during the export.

**Test.** `TestRemovalWaitsForDivergedReplica`. Of 30 seeds, all lost the commit without the fix, and none with it.
