# `promote --force` succeeded on a replaced primary

**Found by** two independent testers (models), on recorded histories and on the latest changes.

**Symptom.** The command exited with 0 and "already the primary", or repeated an earlier promotion's "no commit is lost", although the other site had been promoted since. No site accepted writes.

**Cause.** `startPromotion` trusted the stored role, and returned the last promotion whatever its request ID.

**Fix.** Success needs a lease that the control leader has requested after the command arrived (rule A6). That also holds for a promotion that was still running when its site stopped, and for a command that joins one.
If the site is fenced during the wait, it is promoted. Without an arbiter the command fails after 5 s. A site that is already the primary reports no loss window.

**Failed attempt.** One arrival time for all requests let a new request every 100 ms starve the earlier ones, which `TestSeedsWithGrowthAfterPromotion` showed.

**Cost.** With a witness, a promotion's result follows a lease round trip. Repeating the command no longer prints the earlier window, which `status` keeps.

**Tests.** `sim`: `TestSiblingTimelines`, and `newPromotionCheck` in every run. `failover`: `TestPromotionOfPrimaryNeedsCurrentGrantAndRepeatsNoResult` and `TestRunningPromotionSucceedsOnlyWithCurrentGrant`. `control`: `TestLeaseProbeNeedsGrantAfterRequest`.
