# An initialized primary votes after a suspension that the standby has not seen (open)

**Found by** reading the rule that fixed [a related bug](new-instance-votes-two-primaries.md). Shown in the simulator only.

**Symptom.** Without a witness, the primary lifts its limit while the standby is down, or through the vote that the command carries. The standby is then cut off, an initialized machine takes the primary's node ID and address, and `promote --force` succeeds without the override. The old primary may still serve.

**Cause.** The standby's record keeps the limit, so A8 lets the new instance vote. The standby's notice would show the gap, but the new instance returns and so ends it.

**Attempt.** None was built. The standby could keep a notice that only the record's primary ends. In the runbook "Repair lost history", the initialized primary's own `standby suspend` starts such a notice, so that runbook would need the override unless `RECORD_SUSPENSION` named the instance.

**Test.** `sim`: `TestInitializedPrimaryHasNoVoteAfterUnseenSuspension`, an expected failure.
