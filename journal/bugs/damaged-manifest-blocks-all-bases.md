# One flipped bit in an old base's manifest blocked every restore, and the continuous backup

**Found by** an independent tester (a model), on reports and messages.

**Symptom.** `restore` failed, and `backup --continuous` exited at its start.

**Cause.** `OpenArchive` returned the error of any manifest. The binary search of the log likewise failed at any damaged segment that it probed.

**Fix.** The catalog keeps unreadable bases apart, with a warning, and the search steps over damaged segments. A damaged last segment starts a new chain. A restore without `--to` is refused if the damage could hide a later state.

**Cost.** None.

**Tests.** `backup`: `TestDamagedManifestAffectsOnlyItsBase`, `TestDamagedSegmentAffectsOnlyTheStatesThatNeedIt`. `continuous`: `TestBackupRecoversFromDamagedFiles`.
