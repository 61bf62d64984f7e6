# Without the manifest of the base after a gap, `restore` loaded the abandoned history

**Found by** an independent tester (a model), on the fixes to backups.

**Symptom.** Exit code 0, with a commit that a promotion had lost, and without the new primary's.

**Cause.** A base without a manifest counted as unfinished, even without the marker.

**Fix.** Such a base is unreadable. The chain before a gap is the latest state only while a later base has the marker.

**Cost.** Between a gap and the start of its base, `restore` needs `--to`.

**Tests.** `backup`: `TestMissingBaseAfterAGapDoesNotSelectTheOlderChain`.
