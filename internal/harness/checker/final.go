package checker

import "slices"

// checkFinalStates checks that the primary ends with every acknowledged commit
// that no forced promotion explains, and that the standby equals it.
func (a *analysis) checkFinalStates() {
	primary, standby := indexReads(a.FinalPrimary), indexReads(a.FinalStandby)
	for index, operation := range a.Operations {
		id, presentCount := OperationID(index), 0
		for _, object := range operation.Writes {
			isInPrimary := slices.Contains(primary[object], id)
			if isInPrimary {
				presentCount++
			}
			if isInPrimary != slices.Contains(standby[object], id) {
				a.addViolation(a.getEqualityPromise(), "the sites end with different contents of %v: only one has %s", object, a.describeOperation(id))
			}
		}
		a.facts[id].isPresent = presentCount > 0
		switch {
		case presentCount == len(operation.Writes) || !a.facts[id].isCommitted:
		case presentCount > 0:
			a.addViolation(Atomicity, "the final state has %d of the %d writes of %s", presentCount, len(operation.Writes), a.describeOperation(id))
		default:
			a.checkLoss(id)
		}
	}
}

func indexReads(reads []Read) map[Object][]OperationID {
	contents := make(map[Object][]OperationID, len(reads))
	for _, read := range reads {
		contents[read.Object] = read.Writers
	}
	return contents
}

// getEqualityPromise returns the promise that a difference between the sites breaks.
func (a *analysis) getEqualityPromise() Promise {
	if len(a.lossWindows) > 0 {
		return IncrementalRejoin
	}
	return StandbyPrefix
}

// checkLoss checks a commit that is absent from the final state.
func (a *analysis) checkLoss(id OperationID) {
	operation, era := &a.Operations[id], a.facts[id].era
	if era == len(a.lossWindows) {
		a.addViolation(Durability, "%s committed, but is absent from the final state", a.describeOperation(id))
		return
	}
	if operation.Outcome != Committed {
		return
	}
	a.result.LostCount++
	if window := a.lossWindows[era]; !operation.overlaps(window) {
		a.addViolation(BoundedLoss, "%s was lost outside the reported window %v", a.describeOperation(id), window)
	}
}

// checkReconciliationLog checks that each lost commit is in the log once and
// whole, and that nothing else is. An unknown outcome that nobody observed may be there.
func (a *analysis) checkReconciliationLog() {
	entries := make(map[string]LogEntry, len(a.ReconciliationLog))
	for _, entry := range a.ReconciliationLog {
		if _, isRepeated := entries[entry.TransactionID]; isRepeated {
			a.addViolation(Reconciliation, "transaction %s is in the reconciliation log twice", entry.TransactionID)
		}
		entries[entry.TransactionID] = entry
	}
	for index, operation := range a.Operations {
		id, facts := OperationID(index), a.facts[index]
		entry, isLogged := entries[operation.TransactionID]
		switch {
		case len(operation.Writes) == 0:
		case isLogged && facts.isPresent:
			a.addViolation(Reconciliation, "%s is both in the final state and in the reconciliation log", a.describeOperation(id))
		case isLogged && operation.Outcome == Aborted:
			a.addViolation(Reconciliation, "%s was reported as aborted, but is in the reconciliation log", a.describeOperation(id))
		case isLogged && !slices.Equal(sortKeys(entry.Keys), sortKeys(operation.Keys)):
			a.addViolation(Reconciliation, "%s wrote %q, but its log entry has %q", a.describeOperation(id), operation.Keys, entry.Keys)
		case !isLogged && facts.isCommitted && !facts.isPresent && facts.era < len(a.lossWindows):
			a.addViolation(Reconciliation, "%s is neither in the final state nor in the reconciliation log", a.describeOperation(id))
		}
	}
}

func sortKeys(keys []string) []string { return slices.Sorted(slices.Values(keys)) }
