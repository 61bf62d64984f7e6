# An initialized primary voted after a suspension that the standby had not seen

**Found by** reading the rule that fixed [a related bug](new-instance-votes-two-primaries.md). Shown in the simulator only.

**Symptom.** Without a witness, the primary lifted its limit while the standby was down, or through the vote that the command carries. An initialized machine then took the primary's node ID and address, and `promote --force` succeeded without the override. So did that machine's own `standby suspend`. The old primary could still serve.

**Cause.** The standby's record kept the limit, so A8 let the new instance vote. The standby's notice would have shown the gap, but the new instance returned and so ended it.

**Fix.** The standby remembers the last notice that the record's own primary has returned. A new instance votes, and gets a relayed vote, only while that is the current one. The relay names the instance that asks, so the runbook "Repair lost history" still needs no override.

**Failed attempt.** That alone passed three seeds, and failed a fourth. The new instance had created a first record whose random claim ID outranked the standby's, which adopted it. A standby with data now ignores such a record.

**Cost.** Without a witness, both commands need the override if the standby has restarted, or had no control leader, since it last heard the old primary.

**Tests.** `sim`: `TestInitializedPrimaryHasNoVoteAfterUnseenSuspension`, with three mutants.
