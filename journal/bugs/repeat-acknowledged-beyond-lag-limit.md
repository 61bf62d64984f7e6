# A repeated commit was acknowledged beyond the lag limit

**Found by** the simulator: `TestOverloadedSites`, seed 55, during the fixes to a node's start.

**Cause.** The gateway checked the lag when it had resolved the commit. It then waited for an epoch under its lease, which an election delayed by 330 ms.

**Fix.** It checks the lag again after that wait, and otherwise reports an unknown outcome.

**Test.** `gateway`: `TestRepeatIsAcknowledgedOnlyWithinLagLimit`.
