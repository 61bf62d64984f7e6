# The acceptance suite reported an acknowledged commit without an entry after `node recover`

**Found by** one run of `TestPromisesAcrossNodeRecovery` on a busy machine.

**Symptom.** P8 failed for a commit that was acknowledged less than 0.1 s before two of three disks were wiped. The nodes' logs show that it had an entry, which the suite then dismissed.

**Cause.** The suite hid every entry with an unknown outcome from the checker. A survivor that has a prepare, but not yet its leader's commit index, has to export such an entry
even for an acknowledged commit: its log equals one whose last entry a later leader has replaced. That this was the run's case is inferred from the times, because its history was not kept.

**Fix.** The checker gets those entries. None may be applied. One stands for an acknowledged commit only if it has all of the writes, and the acknowledgment came at most 1 s before the fault.

**Tests.** Three cases of `TestDoctoredHistoriesFail`.
