# A step of one node's clock misdated commits, briefly or for as long as another node was down

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** After a step back, `watch --since` skipped commits, and `restore --to` and `undo` selected later ones. After a step forward, the log ended an hour in the future, and `restore --to` lacked earlier commits.

**Cause.** The other clocks' offsets referred to the local wall clock. After it had stepped, one stale offset and the local clock formed the median. The backup no longer bounded the log's times.

**Fix.** Offsets refer to the monotonic clock, and a leader clamps each reading of its wall clock to the resulting bounds. The backup ends a chain before a batch that is over a minute ahead of both its own clock and the primary's earlier time plus the elapsed time. Clamping to the local clock alone was [the earlier bug](backup-clock-shifts-restore-time.md).

**Cost.** A jump of most clocks causes a gap. A node that has heard from only one other since its start is not corrected.

**Tests.** `gateway`: `TestLocalClockStepIsCorrectedWhileOneNodeIsSilent`. `continuous`: `TestClockJumpDoesNotMoveTheLogIntoTheFuture`, `TestLogThatEndsInTheFutureGetsANewChain`, `TestSlowLocalClockCausesNoGap`.
