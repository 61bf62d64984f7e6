# A replaced primary resumes its old timeline after its own promotion fails

**Found by** the simulator, as a feed token that was refused without a fork.

**Symptom.** With the link cut, the standby was promoted through the witness. The fenced old primary was then promoted too, which failed after its claim. It served its old timeline again, with stale reads, and fenced the other site.

**Cause.** The accepted claim made it the holder of the record. Its last summary of the other site predated both promotions and showed a plain standby, which it took for a cancelled promotion.

**Fix.** A claim for a new timeline lets a site continue the old one only once the other site has that claim, and is still its standby. Like a standby, a fenced primary
now withholds the claim of a failed promotion from the witness, and reinstates the site that it has fenced. The model never had this step: a fenced primary is a standby there.

**Test.** `TestFailedPromotionOfReplacedPrimaryResumesNoOldTimeline`.
