# A primary that was restored from its time as the standby blocked the promotion of a standby attached since

**Found by** an independent tester (a model), on the fixes to site membership.

**Symptom.** `promote --force` was refused, and the advised `standby attach` failed for lack of a primary. This was a regression from the instance IDs.

**Cause.** Only a site with the primary's role recognized that it had lost an attachment.

**Fix.** A standby recognizes that too, and takes the sender for the other site.
A restored standby [becomes a new instance](replaced-control-group-inherits-vote.md), so the sender may know it by the ID in the arbiter record.

**Cost.** None.

**Tests.** `control`: `TestStandbyThatHasLostAnAttachmentAcceptsThatSite`. Scenario `restored-as-standby-disowns-standby`.
