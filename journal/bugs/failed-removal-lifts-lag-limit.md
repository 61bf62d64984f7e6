# A `node remove` that fails after its suspension leaves the lag limit lifted

**Open.** Found by a developer (a model), as the limit of [an earlier fix](removal-without-override-lifts-lag-limit.md).

**Symptom.** The removal of a standby's dead control majority lifted the limit. The remaining nodes then died, so the command failed and removed nothing. The limit stayed lifted.
The command had printed the suspension, and `status` warns of it. No answer was wrong.

**Cause.** The suspension is a procedure of the primary, and the removal one of the standby. No dry run covers a fault between them.

**Rejected.** The command cannot undo the suspension: a lifted limit returns only once the standby has caught up, also after `standby resume`, and this standby is down.

**Fix to try.** Lift the limit only after the standby's control group has been re-formed. Writes may then stop at the limit during the command's wait for restarting nodes.

**Test.** The scenario `failed-removal-lifts-lag-limit` is an expected failure.
