# Copies from the middle of a move of the control group serve beside their originals

**Open.** Found by an independent tester (a model), on [restored control groups](control-copies-serve-beside-originals.md).

**Symptom.** Two disks were copied during `node remove`, and started with `--restored` behind a partition. Both sides acknowledged writes without an override, in 3 of 3 runs.
Copies of a standby likewise went on granting leases while their originals were promoted, in 2 of 2.

**Cause.** The placement of the control group has no `PreviousVoters` (`membership/moves.go`). The copies are two of the three voters, but one of the three placed nodes, so `IsRestoredShard` is false and rules A8 and A10 are skipped.

**Fix to try.** Record the control group's previous voters, as for a shard. `CheckStandbyRecoveryOrder` counts the same placement.

**Tests.** The scenario `copies-during-control-move-serve-beside-originals`, for the primary, is an expected failure.
