# Keeping a primary that was restored to an earlier timeline left a partial transaction, without a flag or warning

**Found by** an independent tester (a model), on `node recover` and lost history.

**How it showed.** The disks of five nodes were copied one after the other, with a commit of 64 rows in between. After a switchover and a switch back, the copies were restored.
`promote --force --site east` succeeded, and 51 of the rows existed.

**Cause.** A standby on a later timeline fences the site as superseded. That counts as lost history, but only the fence for lost history on the same timeline made the promotion look for a cut.

**Fix.** That fence now also asks the standby for its incarnations, and the shards compare them across timelines. The promotion goes back to the common cut, or refuses, as after any lost history.
Below deployment version 3 it refuses without `--allow-partial-transactions`.

**Cost.** The promotion of such a site needs the standby's answer, or the flag.

**Tests.** `kept-primary-of-older-timeline-splits` and `TestPrimaryRestoredToEarlierTimelineIsNotPromoted`.

**Since then.** [No fork lies below a confirmed cut](../confirmed-cut.md), so such a primary refuses its promotion.
