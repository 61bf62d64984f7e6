# Copies from the middle of a move of the control group served beside their originals

**Found by** an independent tester (a model), on [restored control groups](control-copies-serve-beside-originals.md).

**Symptom.** Two disks were copied during `node remove`, and started with `--restored` behind a partition. Both sides acknowledged writes without an override, in 3 of 3 runs.
Copies of a standby likewise went on granting leases while their originals were promoted, in 2 of 2.

**Cause.** The placement of the control group had no `PreviousVoters`. The copies were two of the three voters, but one of the three placed nodes, so `IsRestoredShard` was false and rules A8 and A10 were skipped.

**Fix.** `membership/moves.go` records the control group's previous voters with each step, as for a shard. The restore checks, `CheckStandbyRecoveryOrder` and `site detach` then count the old voters, the new ones and their union.
So does the test for an intact majority before an outage log starts. The leader records the voters again if they are none of those sets, as after the promotion of a learner that a redirected move has just abandoned.

**Mixed releases.** A leader of 4ec7aff2 would finish a change without clearing the field, so it is written only from deployment version 5. A move that spans the finalization gets it in the next state.

**Cost.** Until a move has settled, a restored or silent majority of the old voters counts like one of the new voters. A standby's `node recover` then needs the override.

**Not covered.** The voters are unlisted between that promotion or the finalization and the commit of the next state. No test copies disks in that interval.

**Tests.** The scenarios `copies-during-control-move-serve-beside-originals` and `standby-copies-during-control-move-grant-leases`, and `TestControlPlacementListsVotersThroughoutMove`, with mutants.
A stalled log holds the scenarios' move open, because a network delay left a window that a busy machine could miss.

**Changed test.** The fix shifted the end of a move in `TestFormerMajorityDeniesCommitOnlyWithoutEvidence`, so that a message with the last state was in flight when the case "no evidence" cut its links.
It reached a reverted node 1 ms after its start. The script now lets such messages arrive before it starts the nodes, and its checks are unchanged.
That node, which was waiting for its observers, still denied the commit after the false override. That is open, and `TestFormerMajorityRemembersOneSiteUpdate` is its expected failure. Remembering the state's version has not been tried.
