# Keeping a primary that was restored to an earlier timeline left a partial transaction, without a flag or warning

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The disks of five nodes were copied one after the other, with a commit of 64 rows in between. After a switchover and a switch back, the copies were restored.
`promote --force --site east` succeeded, and 51 of the rows existed.

**Cause.** A standby on a later timeline fences the site as superseded. That counts as lost history, but only the fence for lost history on the same timeline made the promotion look for a cut.

**Status.** Open.

**Test.** `kept-primary-of-older-timeline-splits`, an expected failure.
