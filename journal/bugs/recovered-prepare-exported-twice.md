# A prepare had an entry of its own beside that of its commit

**Found by** the simulator, once a model had extended its checks to runs with lost history. It has not been reproduced on processes.

**How it showed.** One entry was complete. The other had the same transaction ID and writes, and an unknown outcome. That followed the export of a diverged replica in 1 of 250 seeds,
and `node recover` with a promotion of the standby in 1 of 100.

**Cause.** The log joined an undecided entry to its commit only if its ID was one above its fork. A diverged replica's prepare has the timestamp of its vote.
It also required equal timelines, but a survivor's prepare names the recovery's timeline once that is abandoned at a lower fork.

**Fix.** The log also joins an undecided entry that lacks parts, and ignores the timelines.

**Test.** `TestPrepareOfAbandonedTimelineJoinsItsCommit`. `TestLostHistory` and `TestChangeFeedsAfterLostHistory` accept no second entry of a prepare.
