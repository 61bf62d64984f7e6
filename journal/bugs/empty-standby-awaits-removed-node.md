# A standby whose first machine had been removed never refilled after a disk replacement

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** Node 5 had replaced node 4 through `node add` and `node remove`. After it started with an empty disk, it waited for node 4 without end.

**Cause.** Only the lowest initial member could restart an empty site, and only after all initial members had answered.

**Fix.** The members come from the primary's record, as in [the eviction of added nodes](empty-node-evicts-added-nodes.md). An initial member that the record lacks counts as removed, because earlier releases recorded no removal.
`standby attach` now names the nodes with `joins_later` too, since the primary otherwise sends nothing to them.

**Cost.** None. A node that left while the primary was unreachable is still awaited if all disks are then lost. It can be started with an empty disk.

**Tests.** `control`: `TestEmptySiteRestartsWithItsRecordedMembers`. Scenario `emptied-standby-of-added-nodes`, which also showed that `standby attach` dropped the recorded replica count.
