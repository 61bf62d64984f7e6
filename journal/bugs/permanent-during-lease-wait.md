# The old primary contradicted `permanent` during the lease wait

**Found by** an independent tester (a model), on the fix that requires a grant for final errors.

**Symptom.** A site was promoted behind a cut link. It called a lost commit's outcome permanently unknown, and the old primary then reported that commit.

**Cause.** The new primary answers `Resolve` during its lease wait, while the old one still reports commits within its lag limit.

**Fix.** No error has `permanent` until the lease wait has ended. A witness's lease is shorter than the lag limit, so once that lease has expired, a primary reports only the commits that its standby has confirmed.

**Cost.** After a forced promotion, an interrupted commit gets its final error only when the site accepts writes. With a witness, a primary that reaches no arbiter withholds unconfirmed commits after 2.5 s instead of one lag limit.

**Tests.** `gateway`: `TestOutcomeIsNotPermanentlyUnknownDuringLeaseWait`, `TestExpiredLeaseOfWitnessStopsAcknowledgmentsWithinLagLimit`.
