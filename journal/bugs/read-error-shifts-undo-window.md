# One transient read error made `undo` revert earlier commits, and `restore --to` omit commits

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After one EIO on an intact log segment, both commands used the end of an earlier segment as the requested time, and exited with 0.

**Cause.** The binary search returned the unreadable segment, and relied on the next read of it to fail too.

**Fix.** The search returns that segment's error. A header counts as damaged only after two reads, so one EIO no longer ends the continuous backup either.

**Cost.** None.

**Tests.** `backup`: `TestTransientReadErrorsDoNotShiftThePoint`.
