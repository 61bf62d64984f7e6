# A handover offer outlasted its own site's promotion

**Found by** a model, by comparing the code with `arbiter.pml`. Shown in the simulator only.

**Symptom.** `promote --force` ran on a primary that had offered a handover. The standby accepted that claim, still had the offer, and took over without a lease wait.

**Cause.** A claim cleared the record's cancelled handover, whereas the model's claim sets it.

**Fix.** The claim of a site that is fenced for a handover cancels that handover. If the promotion then fails, the site resumes once the standby has the claim.

**Tests.** `sim`: `TestClaimOfOldPrimaryEndsItsHandoverOffer`, with a mutant.
