# The old primary contradicted `permanent` during the lease wait

**Found by** an independent tester (a model), on the fix that requires a grant for final errors.

**Symptom.** A site was promoted behind a cut link. It called a lost commit's outcome permanently unknown, and the old primary then reported that commit.

**Cause.** The new primary answers `Resolve` during its lease wait, while the old one still reports commits within its lag limit.

**Fix.** No error has `permanent` until the lease wait has ended.

**Cost.** After a forced promotion, an interrupted commit gets its final error only when the site accepts writes.

**What remains.** By reading, a witness's lease is shorter than the lag limit, so the old primary can still report a commit for the difference.

**Test.** `gateway`: `TestOutcomeIsNotPermanentlyUnknownDuringLeaseWait`.
