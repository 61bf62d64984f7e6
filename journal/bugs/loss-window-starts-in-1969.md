# A promotion's loss window started in 1969

**Found by** an independent tester (a model), in runs that mixed 4ec7aff2 and newer binaries.

**Symptom.** `promote` reported that commits from 1969-12-31T23:59:59.750Z on may be lost. The window still covered every lost commit.

**Cause.** A shard reports zero if it has no wall time for its resolved timestamp. The standby's window subtracted the clock margin from that zero, and printed it. The other windows checked for zero.

**Fix.** One function builds the windows of promotions and rejoins, and keeps zero as an unknown start. The message says "an unknown time", also for a negative start that 4ec7aff2 has stored.

**Failed attempt.** Ten runs on real processes with mixed releases, restarts and an emptied disk all had a wall time, so the fault behind the tester's zero is not known.

**Test.** `TestLossWindowWithoutEarliestWallTimeHasUnknownStart`.
