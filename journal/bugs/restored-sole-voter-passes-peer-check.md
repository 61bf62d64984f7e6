# After `node recover`, a primary's restored sole voter passed the check of its learners

**Status.** Fixed. Wrong answers, and two primaries without an override. **Found by** an independent tester (a model), on sites.

**How it shows.** After `node recover --lost 2,3`, node 1 is the only voter until the other two are rebuilt. A copy of its disk from that interval starts with `--restored` before the rebuild ends.
A read then misses an acknowledged commit, in 3 of 3 runs. If the original keeps the witness, both sides acknowledge writes, in 2 of 2.

**Cause.** A recovery changes the voters and not the placement. `IsRestoredShard` sees one marked disk of three, and `canPeersCheck` counts the learners as trusted voters.
[The fix for a standby](restored-sole-voter-loses-cut.md) does not cover a primary, whose shards need the check too.

**Fix.** From deployment version 5, a primary's control leader lists the sole voter of each group in `PreviousVoters`, as during a move (`PlanSoleVoters`). It clears the list once the group has regained its placement and is not restored.

**Incomplete first fix.** It listed no shard's voter during a membership change. Another tester (a model) read old values after a recovery during `node remove`, in 3 of 3 runs. `AdvanceChange` now lists it too.

**Cost.** Two more states per recovery. A copy of that voter from the interval can count as a restored majority even after the group has grown. Until all replicas are back, a restore of that voter needs the override.

**Not covered.** The voter is unlisted from the recovery until the next state commits. No test copies a disk in that interval.

**Test.** The scenario `restored-sole-voter-passes-peer-check`, also with `ORIGINAL=1`, and `TestChangeListsSoleVoterOfRecoveredShard` with a mutant.
