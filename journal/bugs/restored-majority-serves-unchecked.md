# A primary with a restored majority served before the standby had checked it

**Found by** an independent tester (a model), on the fixes to disks and starts.

**Symptom.** After two nodes were restored one after the other behind a cut link, the site returned a value from before a confirmed commit. This was a regression from an attempt at [a stall](wiped-learner-stops-site.md).

**Cause.** The first node saw a trusted majority, and so did not count as resumed. It then caught up only with the second node's restored log, and gave up its mark.

**Fix.** That attempt is undone.

**A second cause.** The scenario still failed in 3 of 12 runs. An initialized node votes before it has adopted the site's state and marked itself, so the restored node took it for a trusted peer, and gave up its mark.
A peer that still has the initial state now counts as a replacement.

**Cost.** The stall is open again.

**Tests.** Scenario `restored-majority-serves-unchecked`, and `TestPeerWithInitialStateChecksNoRestoredDisk`.
