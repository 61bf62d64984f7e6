# One slow write moved all leaderships, although every commit needed that disk

**Found by** tracing [starved drills](slow-voters-split-votes.md). An independent tester (a model) reproduced it on processes.

**Symptom.** With one node of three dead, a log write of 800 ms made a survivor hand six leaderships to the other and take them back.

**Cause.** A node with a slow disk handed over every group, whether or not that group had a majority without it.

**Fix.** The verdict says whether the disk is the only reason to drain. A leader then hands over only if most of its group's voters are alive without it. The node still counts as draining, so it takes no further leadership.

**Tests.** The scenario `stall-moves-all-leaderships`, and `TestStallMovesNoLeadershipWhileEveryMajorityNeedsTheDisk`.
