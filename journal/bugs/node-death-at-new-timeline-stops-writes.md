# A standby node that died at the start of a timeline stopped all writes

**Found by** independent testers (models), on switchovers and on `node recover`.

**Symptom.** One node of a one-copy standby died as the site entered a timeline. Every write was refused, because the lag had not been measured.

**Cause.** A log needed a confirmed cut above the fork, and that cut needed the dead node. A little earlier, the old primary of a switchover could not even become the standby: a new control leader waited for that node's shards.

**Fix.** From deployment version 5, a log may start at or below the fork. The primary needs no proof there, because a promotion decides against whatever else the other site has (O3).
The replica may still differ, so its lost batches are merged only once it has passed the fork. An old primary whose handover has been accepted follows without its dead nodes (O6).

**Tests.** `TestWritesOutlastStandbyFaultAtSwitchover`, `TestWritesOutlastStandbyFaultAfterRecovery`, `TestLostBatchesAwaitComparisonWithOutageLog`,
and the scenarios `node-death-after-switchover-stops-writes` and `node-death-after-recovery-stops-writes`.
