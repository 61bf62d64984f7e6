package shard

const (
	// A shard defers decisions while at most one in decisionsPerWait delays a request, in bursts of up to maxWaitBurstCount.
	decisionsPerWait  = 40
	maxWaitBurstCount = 4
	// suspendedDecisionCount follow a longer burst, so that fewer than 1% of the decisions delay a request even if all would.
	suspendedDecisionCount = 600
)

// deferralThrottle stops the deferral of decisions for a workload that uses its cross-shard writes at once,
// and would wait for a further round of replication each time. The zero value admits deferrals.
type deferralThrottle struct {
	// debt falls by one with each decision.
	debt        int
	isSuspended bool
}

// admitDecision counts a decision, and reports whether it may be deferred.
func (t *deferralThrottle) admitDecision() bool {
	t.debt = max(t.debt-1, 0)
	t.isSuspended = t.isSuspended && t.debt > 0
	return !t.isSuspended
}

// recordWait counts a request that has waited for a deferred decision.
func (t *deferralThrottle) recordWait() {
	if t.debt += decisionsPerWait; t.debt > maxWaitBurstCount*decisionsPerWait {
		t.debt, t.isSuspended = suspendedDecisionCount, true
	}
}
