# A refused `node remove` lifted the lag limit if it named only some of the dead nodes

**Found by** an independent tester (a model), on [the earlier fix](removal-without-override-lifts-lag-limit.md).

**Symptom.** Two of a standby's three nodes were dead, and the third had restarted. `node remove` of one dead node lifted the limit, and 5 s later failed and asked for the override.

**Cause.** A survivor that has just started judges the dry run by the nodes that it names. It judges the real order by all silent nodes.

**Fix.** The dry run also names each member that neither the command nor that survivor hears.

**Cost.** Such a removal is refused even if the other silent node is only restarting, and must be repeated.

**Test.** The scenario `partial-removal-lifts-lag-limit`.
