# A replaced primary acknowledged a repeated commit

**Found by** an independent tester (a model), on earlier testers' leads.

**Symptom.** A caller repeated a `Commit` after a lost reply. The isolated old primary acknowledged it after its successor's first commit, and the successor lacked the transaction.

**Cause.** The gateway resolves a repeatable commit that it has refused, here for the missing lease, and a resolution needs no lease. A commit that a fenced shard reported in a query had the same gap at a gateway that had missed the fence.

**Fix.** Such an acknowledgment first needs an internal `Begin`, which passes the lease and the fence check. A commit that was decided by queries fetches an epoch if it has not yet. Otherwise the answer is `OUTCOME_UNKNOWN`.

**Cost.** One epoch fetch, only after a resolution.

**Tests.** `sim`: `TestReplacedPrimaryAcknowledgesNoRepeat`, and the lease check now covers repeats in every run. `gateway`: `TestRepeatIsAcknowledgedOnlyUnderLease` and `TestRepeatIsNotAcknowledgedAfterFence`.
