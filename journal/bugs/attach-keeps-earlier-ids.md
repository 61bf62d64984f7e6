# `standby attach` on restored disks did not expire earlier transaction IDs

**Found by** an independent tester (a model), by reading the fix for `standby suspend`.

**Symptom.** It was not shown on processes. A request whose outcome the restored disks lacked could commit again, or be reported as aborted.

**Cause.** Both commands waive the restore check, but only `standby suspend` skipped the epochs of those IDs.

**Fix.** `standby attach` skips them too.

**Cost.** An earlier ID that had aborted gets an unknown outcome.

**Tests.** `TestEachWaiverStartsTimeline` in `failover`, since each waiver starts a timeline.
