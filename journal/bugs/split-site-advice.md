# `status` of a site with two majorities advised commands that were refused

**Status.** Fixed. **Found by** a model, in the state that `TestSiteWithTwoMajoritiesIsFencedAndNotPromoted` creates.

**Symptom.** In a deployment without a standby, the finding named `promote --force` first, and its next step was `rejoin`. Only `site detach` applies there. With a standby, `rejoin` was the next step before any promotion.
Two more findings advised waiting for the replicas of the other majority, which never catch up.

**Cause.** One fixed text covered every deployment, and `checkFence` used its default step.

**Fix.** `describeSplitRemedy` names `site detach` without a standby, the standby's promotion and `rejoin` with one, and only `rejoin` after that promotion.
`SiteStatus.has_two_majorities` makes this the next step, and suppresses the two findings. No decision of a site changes.

**Not changed.** The two control groups depose each other's leaders until the split ends: each had a new one every 0.6 s for the 15 s that were observed. The site serves nothing meanwhile, and the remedies do not need a stable leader.
On processes, the advised promotion and rejoin succeeded in 9 of 9 runs, each with the commits of both majorities in the reconciliation log.
Each group [probably](split-site-promotion-hangs.md) learns the other's term from their shared voter. A change to the election rules was not worth its risk for a site that is already fenced.
In the simulator, the advised rejoin did not end in 3 of 12 deployments, in which those elections went on. That is a known issue (`TestSiteWithTwoMajoritiesRejoinsWithoutItsSpool`), and no fix has been tried.

**Tests.** `TestSplitFenceNamesOnlyCommandsThatApply` and `TestSiteWithTwoMajoritiesHasOnlyItsRemedyAsNextStep`.
