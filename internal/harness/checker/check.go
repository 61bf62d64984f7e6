package checker

import (
	"fmt"
	"slices"
)

// maxViolationsPerPromise keeps a frequent kind from hiding the others.
const maxViolationsPerPromise = 5

// Result is the outcome of Check.
type Result struct {
	// Violations holds the first few violations of each promise.
	Violations []Violation
	// LostCount counts the acknowledged commits that forced promotions removed.
	LostCount int
}

// analysis holds what Check derives from a History.
type analysis struct {
	*History
	// facts is parallel to Operations.
	facts []operationFacts
	// lossWindows has one element per era but the last. An era is a run of
	// timelines that only switchovers separate, so it has a single commit order.
	lossWindows []Interval
	// writers lists the committed writes of each object, in ascending order.
	writers map[Object][]OperationID

	result          Result
	violationCounts map[Promise]int
}

type operationFacts struct {
	era int
	// isCommitted also holds for an unknown outcome whose effect was observed.
	isCommitted bool
	// isPresent means that the final state of the primary holds a write of the operation.
	isPresent bool
}

// Check returns the violations in history.
func Check(history *History) Result {
	a := &analysis{
		History: history, facts: make([]operationFacts, len(history.Operations)),
		writers: make(map[Object][]OperationID), violationCounts: make(map[Promise]int),
	}
	a.assignEras()
	a.checkResolutions()
	if !a.inferCommits() {
		return a.result // The other checks rely on well-formed reads.
	}
	a.checkFinalStates()
	a.checkReconciliationLog()
	a.checkReads()
	a.checkOrder()
	a.checkReplacedPrimaries()
	a.checkLinearizability()
	a.checkLag()
	return a.result
}

func (a *analysis) addViolation(promise Promise, format string, arguments ...any) {
	if a.violationCounts[promise]++; a.violationCounts[promise] <= maxViolationsPerPromise {
		a.result.Violations = append(a.result.Violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func (a *analysis) describeOperation(id OperationID) string {
	operation, kind := &a.Operations[id], "read"
	if operation.IsStandby {
		kind = "standby read"
	} else if len(operation.Writes) > 0 {
		kind = "transaction " + operation.TransactionID
	}
	return fmt.Sprintf("#%d (%s in %v)", id, kind, operation.Interval)
}

func (a *analysis) assignEras() {
	eras := make(map[uint64]int)
	for _, timeline := range a.Timelines {
		eras[timeline.ID] = len(a.lossWindows)
		if timeline.LossWindow != nil {
			a.lossWindows = append(a.lossWindows, *timeline.LossWindow)
		}
	}
	for id, operation := range a.Operations {
		era, isKnown := eras[operation.Timeline]
		if !isKnown && operation.Outcome == Committed {
			a.addViolation(StrictSerializability, "%s is on timeline %x, which the primary's history lacks", a.describeOperation(OperationID(id)), operation.Timeline)
		}
		a.facts[id] = operationFacts{era: era, isCommitted: operation.Outcome == Committed}
	}
}

func (a *analysis) checkResolutions() {
	for _, resolution := range a.Resolutions {
		if duration := resolution.End - resolution.Start; duration > ResolutionLimit {
			a.addViolation(InDoubtResolution, "the transactions in doubt at %v took %v to resolve, above the limit of %v", resolution.Start, duration, ResolutionLimit)
		}
	}
}

// inferCommits settles unknown outcomes from the reads, and fills a.writers. It
// returns false if a read holds something that no committed transaction wrote.
func (a *analysis) inferCommits() (isWellFormed bool) {
	for id, operation := range a.Operations {
		// Even the reads of an attempt that failed come from a committed snapshot.
		a.markObservedWrites(func() string { return a.describeOperation(OperationID(id)) }, operation.Reads)
	}
	a.markObservedWrites(func() string { return "the final state of the primary" }, a.FinalPrimary)
	a.markObservedWrites(func() string { return "the final state of the standby" }, a.FinalStandby)
	for id, operation := range a.Operations {
		if a.facts[id].isCommitted {
			for _, object := range operation.Writes {
				a.writers[object] = append(a.writers[object], OperationID(id))
			}
		}
	}
	return a.violationCounts[Atomicity] == 0
}

func (a *analysis) markObservedWrites(describeReader func() string, reads []Read) {
	for _, read := range reads {
		for index, writer := range read.Writers {
			switch {
			case writer < 0 || int(writer) >= len(a.Operations) || !slices.Contains(a.Operations[writer].Writes, read.Object):
				a.addViolation(Atomicity, "%s has a value in %v that nobody wrote (writer %d)", describeReader(), read.Object, writer)
			case slices.Contains(read.Writers[:index], writer):
				a.addViolation(Atomicity, "%s has %s twice in %v", describeReader(), a.describeOperation(writer), read.Object)
			case a.Operations[writer].Outcome == Aborted:
				a.addViolation(Atomicity, "%s has the aborted %s in %v", describeReader(), a.describeOperation(writer), read.Object)
			default:
				a.facts[writer].isCommitted = true
			}
		}
	}
}

// checkReads checks that each read holds whole transactions, all that earlier
// eras passed on, and nothing else of another era.
func (a *analysis) checkReads() {
	for index, operation := range a.Operations {
		id := OperationID(index)
		if !a.facts[id].isCommitted {
			continue
		}
		if writer, isPartial := a.findPartialWriter(operation.Reads); isPartial {
			a.addViolation(Atomicity, "%s has only a part of %s", a.describeOperation(id), a.describeOperation(writer))
		}
		for _, read := range operation.Reads {
			a.checkOtherEras(id, read)
		}
	}
}

func (a *analysis) findPartialWriter(reads []Read) (OperationID, bool) {
	for _, read := range reads {
		for _, writer := range read.Writers {
			for _, other := range reads {
				if slices.Contains(a.Operations[writer].Writes, other.Object) && !slices.Contains(other.Writers, writer) {
					return writer, true
				}
			}
		}
	}
	return 0, false
}

func (a *analysis) checkOtherEras(reader OperationID, read Read) {
	era := a.facts[reader].era
	for _, writer := range a.writers[read.Object] {
		facts := a.facts[writer]
		isObserved, isInherited := slices.Contains(read.Writers, writer), facts.era < era && facts.isPresent
		if facts.era != era && isObserved != isInherited {
			a.addViolation(BoundedLoss, "%s and %s are on different sides of a fork, and %v holds the latter: %t, expected %t",
				a.describeOperation(reader), a.describeOperation(writer), read.Object, isObserved, isInherited)
		}
	}
}
