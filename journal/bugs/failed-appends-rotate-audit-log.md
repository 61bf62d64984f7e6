# Failed syncs rotated the audit history away

**Found by** an independent tester (a model), on power failures.

**How it showed.** 40 commands with failing syncs added 450 KB. By calculation, 200 would rotate both files.

**Cause.** Each attempt appended the whole reserve again.

**Fix.** An append first truncates what a failed one has left.

**Test.** `TestFailedSyncsKeepTheHistory`.
