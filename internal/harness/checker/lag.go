package checker

import (
	"cmp"
	"slices"
	"sort"
)

// checkLag checks that the primary admitted no write while the standby was more
// than LagLimit behind. A standby read that misses a commit proves that the
// standby was behind from that commit's acknowledgment to the start of the read.
func (a *analysis) checkLag() {
	for _, timeline := range a.Timelines {
		// admitted holds the acknowledged writes that the limit applied to, by start time.
		admitted := a.listCommitted(func(id OperationID) bool {
			operation := &a.Operations[id]
			return operation.Timeline == timeline.ID && operation.Outcome == Committed && len(operation.Writes) > 0 &&
				!slices.ContainsFunc(a.LimitLifted, operation.overlaps)
		})
		slices.SortFunc(admitted, func(left, right OperationID) int {
			return cmp.Compare(a.Operations[left].Start, a.Operations[right].Start)
		})
		for _, reader := range a.listCommitted(func(id OperationID) bool {
			return a.Operations[id].IsStandby && a.Operations[id].Timeline == timeline.ID
		}) {
			a.checkLagOfRead(reader, admitted)
		}
	}
}

func (a *analysis) checkLagOfRead(reader OperationID, admitted []OperationID) {
	missed, found := a.findOldestMissedCommit(reader)
	if !found {
		return
	}
	deadline := a.Operations[missed].End + a.LagLimit
	first := sort.Search(len(admitted), func(index int) bool { return a.Operations[admitted[index]].Start > deadline })
	for _, late := range admitted[first:] {
		if a.Operations[late].Start >= a.Operations[reader].Start {
			return
		}
		if a.Operations[late].End < a.Operations[reader].Start {
			a.addViolation(BoundedLag, "%s was admitted more than %v after %s, which %s still lacked",
				a.describeOperation(late), a.LagLimit, a.describeOperation(missed), a.describeOperation(reader))
			return
		}
	}
}

func (a *analysis) findOldestMissedCommit(reader OperationID) (oldest OperationID, found bool) {
	for _, read := range a.Operations[reader].Reads {
		for _, writer := range a.writers[read.Object] {
			operation := &a.Operations[writer]
			isMissed := operation.Outcome == Committed && a.facts[writer].era == a.facts[reader].era && !slices.Contains(read.Writers, writer)
			if isMissed && (!found || operation.End < a.Operations[oldest].End) {
				oldest, found = writer, true
			}
		}
	}
	return oldest, found
}
