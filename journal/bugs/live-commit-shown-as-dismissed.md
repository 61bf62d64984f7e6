# The log showed a live commit as dismissed and purged

**Found by** an independent tester (a model), on reconciliation.

**Symptom.** The operator dismissed the entries of a promoted standby, and then kept the old primary's timeline, which had those commits.

**Cause.** The merge dropped the entries' parts, but not their marks.

**Fix.** It drops the mark of a commit that the kept history contains, and so does `site detach`. A dismissal now [needs a standby](unconfirmed-dismissal-applied.md), so only an earlier release or a third site leaves such marks.

**Test.** `sim`: `TestDismissalOfLiveCommitLeavesNoEntry`.
