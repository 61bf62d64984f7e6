# The standby took over although two of its nodes heard the primary

**Found by** an independent tester (a model), on the witness.

**Symptom.** The primary had lost the witness, and only the standby's control leader lost the primary. The automatic failover moved eight acknowledged commits to the reconciliation log.

**Cause.** The leader measured only its own silence, which raced with the handover of its leadership.

**Fix.** Each heartbeat has the age of its sender's last probe from the other site, and the silence is the lowest of all. The existing flag `hears_other_site` would not do: it needs both directions and a control leader in the primary. It counts only for nodes of 4ec7aff2.

**Cost.** One field in each heartbeat. A node that no heartbeat connects to the leader still counts as dead, because waiting for it would disarm the failover after any node's death.

**Tests.** `sim`: an assertion on every automatic failover, and a case of `TestPrimaryThatIsHeardIsNotReplaced` with a mutant.
