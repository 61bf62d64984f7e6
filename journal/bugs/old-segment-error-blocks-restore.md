# An unreadable segment from before a gap blocked the restore of the latest state

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** `restore` failed for a segment that it did not need. No release had this bug.

**Cause.** The search for an older base to fall back on reads that base's log, and its error ended the restore before the newest base had been checked.

**Fix.** That error counts only if the newest base is damaged.

**Cost.** After such an error, the base is read once more before the restore.

**Tests.** Scenario `old-segment-error-blocks-restore`.
