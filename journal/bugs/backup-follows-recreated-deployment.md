# After a disaster, the running continuous backup stored the empty replacement, and `restore` succeeded with no rows

**Found by** an independent tester (a model), on reports and messages.

**Symptom.** `restore` printed "a base of 0 rows" and exited with 0.

**Cause.** A deployment that was initialized again with the same ID counted as a gap, like a promotion.

**Fix.** When the feed reports another history, the backup asks the primary for the start of its history. If that is later than the end of the log, the backup exits and writes nothing.

**Cost.** The check needs the change history back to the initialization. [Another check](backup-follows-deployment-after-expiry.md) covers the time after that.

**Tests.** `continuous`: `TestBackupDoesNotFollowAReinitializedDeployment`.
