# After one read error, a resumed `restore` advised starting over in a new deployment

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** The command named another base than the job's, and did not mention the read error.

**Cause.** The job's base was unreadable, so an older one was selected.

**Fix.** The command fails with that base's error.

**Cost.** None.

**Tests.** `backup`: `TestResumedRestoreReportsItsUnreadableBase`.
