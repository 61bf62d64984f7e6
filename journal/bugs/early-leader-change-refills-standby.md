# A leader change in a shard's first second refills the standby

**Symptom.** About one run in 50 of `recover-splits-transaction` refused the recovery: the shard "cannot get those up to the standby's cut".

**Cause.** The new leader knew only the standby's first acknowledgment, and sent a batch from timestamp 0, which has no `after_digest`. The standby took that for a missing proof, and refilled the shard.
Its log then began above the survivor's end, so it could not supply the commits.

**Fix.** The digest at the end of such a batch, less its later commits, is compared with the standby's. Only equal ones continue the stream.

**Wrong guesses.** That the fetch did not cross a continuation, and that the survivor's log [was empty](recovery-from-empty-log.md). 159 earlier runs showed nothing; a build that logged the refusal's inputs showed it in 44 runs on a saturated machine.

**Test.** `TestBatchFromTimestampZeroNeedsRefillOnlyWithAnotherDigest`.
