# A promotion during the site's own handover fenced both sites

**Found by** an independent tester (a model), on fences, with two operators' commands within a round trip.

**Symptom.** Without a witness, `promote --force` reached the primary after it had offered a handover. Both sites started a timeline and fenced themselves, and nothing served until `rejoin`.

**Cause.** A fenced primary refuses a promotion beside a working primary, but had not yet heard that the other site had become one.

**Fix.** While the offer is open and the link works in both directions, the command waits for the result of the switchover. It then acts on the site's new role.

**Rejected.** The promoted site could have rejected the sibling timeline, whose site had voted for it. That would choose against commits which the other site may have acknowledged.

**Cost.** Just after a failure of the link, the command waits until the site has noticed that.

**Tests.** The scenario `promotion-during-handover-fences-both`, and `TestPromotionWaitsForHandoverOverWorkingLink` with a mutant.
