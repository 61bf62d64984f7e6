# History that was only unreachable left a gap in a continuous backup

**Found by** an independent tester (a model), on backups.

**Symptom.** The backup restarted during an outage of the primary, and a refilled standby lacked its position. It started a new chain, and 50 s could never be restored although the primary had them.

**Cause.** It took "expired, unless it is on the unavailable nodes" as final.

**Fix.** That error sets `has_unreachable_source`. The backup then waits for as long as the primary is down, because a new chain needs it anyway, and for 10 minutes while it serves.

**Failed.** At first every silent node counted, so the backup also waited for a suspended standby that could not have the commits, and `backup-stalls-in-fork-search` failed. A standby now counts only if its cut covers the gap.

**What remains.** A dead node cannot be told from an unreachable one, and the log cannot be filled in later. History that returns after those 10 minutes is not used, and if none returns, the gap is 10 minutes longer.

**Tests.** The scenario `primary-outage-leaves-backup-gap`. `feed`: `TestSilentStandbyIsASourceOnlyIfItsCutCoversTheGap`.
