# Empty replacements of a standby's majority revived a replaced primary

**Found by** an independent tester (a model), on new instances of a site.

**Symptom.** Two of the standby's three nodes were promoted behind a partition. Empty machines with their IDs started beside the third node and the old primary. Both sites then acknowledged writes, without any command on that side.

**Cause.** The control group re-formed by itself and kept the site's instance ID, so it was a second copy of the site's vote. Only a silent majority needed the override, and the empty machines answered.

**Fix.** A group that re-forms without a majority of its voters starts a new instance, which A8 admits like any other. It keeps the old one after an order with the override, or if the survivor has the only replica of a shard and the primary knows no later state, because no promotion can then do without that node.

**Cost.** It needs deployment version 5. Without a voting witness, the primary of such a standby with three replicas stops until `standby suspend --allow-unreported-loss`.

**Tests.** The scenario `empty-standby-majority-revives-primary`. `sim`: `TestReformedStandbyKeepsOnlyVoteThatLostNodesCannotUse`, with a mutant.
