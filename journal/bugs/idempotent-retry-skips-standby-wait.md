# `WaitForStandby` succeeded at once after a retry that wrote nothing

**Found by** an independent tester (a model), on earlier testers' leads.

**Symptom.** A repeated transaction found its idempotency key and wrote nothing. The wait for the standby succeeded in all three clients, and a promotion then lost the first commit.

**Cause.** The result's commit timestamp of zero became the minimum of the wait.

**Fix.** For such a result, the clients wait for a fresh timestamp of the primary. If the timeline has changed, the error is `ErrSnapshotExpired`, and the caller repeats the transaction. The read timestamp would not do, because that of a direct read is only a lower bound.

**Cost.** One `Begin`, and the standby's lag. The wait also expires after a switchover, which has lost nothing.

**Test.** `conformance`: `TestTimelines/WaitAfterRead`.
