# A replaced primary reported an outcome as permanently unknown

**Found by** an independent tester (a model), on recorded histories.

**Symptom.** A transaction ID from the new primary reached the old one, which still had its lease. It answered `permanent`, so the caller gave up, although the new primary could resolve the transaction.

**Cause.** The gateway took a lease as proof that no later timeline exists, but a promoted site serves `Begin` before that lease expires. The other permanent errors (a forgotten ID, or one from before a promotion or a restore) had no check at all.

**Fix.** Every such error waits for a grant that was requested after the call arrived (rule A6, `gateway/finalerror.go`). Without one it loses the flag after 2 s, or at once if the lease is lost.

**Cost.** These errors take up to a lease interval of 100 ms and an arbiter's round trip longer.

**What remains.** The replaced site has the outcomes of its lost commits, and a later failback to it [makes them live again](failback-contradicts-permanent.md).
[The contradiction during the lease wait](permanent-during-lease-wait.md) is fixed.

**Tests.** `sim`: `TestReplacedPrimaryUnderLeaseGivesNoFinalError`, and `checkFinalError` in every run. `gateway`: `TestFinalErrorNeedsGrantAfterArrival`.
