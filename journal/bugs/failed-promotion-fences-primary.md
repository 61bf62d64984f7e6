# A failed promotion fences the primary until the sites meet

**Found by** an independent tester (a model), on the witness.

**Symptom.** With the link cut, the standby lost the witness just before `promote --force`, which failed. When that connection returned, the working primary fenced itself, and no site served.

**Cause.** The claim had waited in the connection, and the witness accepted it. Only a summary over the link could tell the primary that the promotion had failed.
The same outage followed a claim whose acceptance the standby did not hear, and a request to fence that crossed the link just before it broke.

**Fix.** The witness accepts a claim only within 1 s of the reply that the request names. For the other two triggers, the standby proposes a **reinstatement** once the fenced primary has its record, and the witness can accept that.
It also replaces the primary's own reclaim over the link, which could race with a repeated `promote` that used the stored claim.

**Wrong guess.** A pending reinstatement seemed enough to keep the standby from using its claim. Spin showed an override that drops the proposal after the primary has accepted it. So proposing one ends the claim for good.

**Tests.** `TestLateClaimFencesNoPrimary`, `TestFailedPromotionReinstatesPrimaryThroughWitness`, `TestStandbyUsesNoClaimThatItHasReturned`, and the scenario `failed-promotion-fences-primary`.
