# A rolled-back control group stalled for good once a returning node had spread a higher state version from the lost history

**Found by** the simulator, in `TestLostHistory`, after an unrelated change had altered its seeds.

**How it showed.** Two of three nodes were rolled back, and fenced themselves because the standby had been promoted. The third node returned with state version 10,
and the group was at version 9. Every node showed the role of the primary again, and `rejoin` never started.

**Cause.** Nodes adopt the highest version. The leader proposed successors of version 10, which the group ignored.

**Fix.** If the group's own state has a fence that ends only with a new timeline, its leader raises that state's version above the other one.
A group that has not fenced itself yet [continues the other state](rolled-back-control-group.md), because raising its own could undo a fence of the lost history.

**Cost.** None.

**Test.** `TestFencedGroupOutranksStateOfItsLostHistory`
