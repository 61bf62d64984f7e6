# `promote --force` on a site with two majorities timed out instead of being refused

**Status.** Fixed. **Found by** `TestSiteWithTwoMajoritiesIsFencedAndNotPromoted`, in CI and in 1 of 48 further runs.

**Symptom.** After the fence, nodes 2 and 4 led the control group in alternating terms, each every 0.6 s. The command ended with `context canceled` and did not name `site detach`.

**Cause.** A leader refuses no procedure in its first 1.5 s (`ControlWarmUpTime`), and here none lasted that long. A new leader also lacks the shards' reports,
so it answered "wait" for 5 s. That moved the node's own timeout, whose error names the fence, past the client's 7 s.

**Fix.** The fence alone decides this refusal, so a split site's leader waits neither for its warm-up nor for shard leaders. No promotion that was refused is now accepted.
The node that takes the request could refuse too, but its state may be outdated. Afterwards 176 of 176 runs passed.

**Not changed.** The elections, probably because each majority learns the other's term from the voter that they share. Of 128 runs, 67 had one in the 1.5 s after the refusal.
The refusals of other procedures waited for the warm-up too, and now no longer do.

**Test.** `TestNewLeaderRefusesPromotionOfSplitSite`, which fails without either half of the fix.
