# A restored primary passed its history check against an empty outage log

**Found by** an independent tester (a model), on the standby's stalls. It was a regression of an [attempt to end a stall](primary-restart-blocks-outage-log.md).

**Symptom.** A standby node received commits above the cut that its peers knew, and died. The primary started from copies that lacked them, served the old values, and never fenced itself.
After in-place reverts of the primary and of another standby node, that happened to a confirmed commit.

**Cause.** The proof in a new log covers the history only up to its start. The primary took it for the answer of the dead replica.

**Failed attempt.** Refusing the log only on disks that are known to be restored left the in-place reverts.

**Fix.** No log starts while the leader's process, or a shard's majority, has started and is unchecked (O3).

**Cost.** The stall is back.

**Test.** `TestUncheckedPrimaryStartsNoOutageLog`.
