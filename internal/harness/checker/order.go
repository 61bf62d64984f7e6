package checker

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// checkOrder looks for a serial order of each era that agrees with every read and
// with real time. One exists exactly if the graph of these constraints is acyclic.
// The graph grows in three steps, so that a cycle names the promise that it breaks.
func (a *analysis) checkOrder() {
	isOnPrimary := func(id OperationID) bool { return !a.Operations[id].IsStandby }
	g := newGraph(len(a.Operations))
	for era := range len(a.lossWindows) + 1 {
		members := a.listCommitted(func(id OperationID) bool { return a.facts[id].era == era && isOnPrimary(id) })
		a.addDependencies(g, members)
		a.addRealTimeOrder(g, members, members)
	}
	if a.reportCycle(g, StrictSerializability, "no serial order exists") {
		return
	}
	// A standby read may be stale, so only the earlier standby reads of its timeline precede it.
	for _, timeline := range a.Timelines {
		reads := a.listCommitted(func(id OperationID) bool { return a.Operations[id].Timeline == timeline.ID && !isOnPrimary(id) })
		a.addDependencies(g, reads)
		a.addRealTimeOrder(g, reads, a.listCommitted(func(id OperationID) bool {
			return a.Operations[id].Timeline == timeline.ID
		}))
	}
	if a.reportCycle(g, StandbyPrefix, "a standby read is not a prefix of the commit order") {
		return
	}
	a.addForks(g)
	a.reportCycle(g, BoundedLoss, "the promoted site is not a prefix of the commit order")
}

// checkReplacedPrimaries finds answers of a primary to requests that were sent after a
// successor's first commit. checkOrder accepts those, because it orders each era by itself.
func (a *analysis) checkReplacedPrimaries() {
	answered := a.listCommitted(func(id OperationID) bool { return a.Operations[id].Outcome == Committed && !a.Operations[id].IsStandby })
	slices.SortFunc(answered, func(left, right OperationID) int { return cmp.Compare(a.Operations[left].End, a.Operations[right].End) })
	for era := range a.lossWindows {
		index := slices.IndexFunc(answered, func(id OperationID) bool { return a.facts[id].era > era && len(a.Operations[id].Writes) > 0 })
		if index < 0 {
			return
		}
		firstCommit := answered[index]
		for _, id := range answered {
			if a.facts[id].era == era && a.Operations[id].Start > a.Operations[firstCommit].End {
				a.addViolation(StrictSerializability, "a replaced primary answered %s after %s", a.describeOperation(id), a.describeOperation(firstCommit))
			}
		}
	}
}

func (a *analysis) listCommitted(isSelected func(OperationID) bool) []OperationID {
	var ids []OperationID
	for index, facts := range a.facts {
		if id := OperationID(index); facts.isCommitted && isSelected(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// addDependencies orders each reader after the writes of its era that it
// observed, and before those that it did not.
func (a *analysis) addDependencies(g *graph, readers []OperationID) {
	for _, reader := range readers {
		for _, read := range a.Operations[reader].Reads {
			for _, writer := range a.writers[read.Object] {
				switch {
				case a.facts[writer].era != a.facts[reader].era:
				case slices.Contains(read.Writers, writer):
					g.addEdge(int(writer), int(reader), observedBy)
				case writer != reader:
					g.addEdge(int(reader), int(writer), doesNotObserve)
				}
			}
		}
	}
}

// addRealTimeOrder orders each of sources before the targets that started after
// it ended. A chain of one vertex per end time keeps the edge count linear.
func (a *analysis) addRealTimeOrder(g *graph, sources, targets []OperationID) {
	// An unknown outcome may have taken effect after its call returned.
	sources = slices.DeleteFunc(slices.Clone(sources), func(id OperationID) bool { return a.Operations[id].Outcome != Committed })
	slices.SortFunc(sources, func(left, right OperationID) int { return cmp.Compare(a.Operations[left].End, a.Operations[right].End) })
	chain := g.addVertices(len(sources))
	for index, source := range sources {
		g.addEdge(int(source), chain+index, endsBefore)
		if index > 0 {
			g.addEdge(chain+index-1, chain+index, continues)
		}
	}
	for _, target := range targets {
		endedCount := sort.Search(len(sources), func(index int) bool { return a.Operations[sources[index]].End >= a.Operations[target].Start })
		if endedCount > 0 {
			g.addEdge(chain+endedCount-1, int(target), continues)
		}
	}
}

// addForks orders the commits that each forced promotion kept before those that it lost.
func (a *analysis) addForks(g *graph) {
	forks := g.addVertices(len(a.lossWindows))
	for id, facts := range a.facts {
		switch {
		case !facts.isCommitted || len(a.Operations[id].Writes) == 0 || facts.era == len(a.lossWindows):
		case facts.isPresent:
			g.addEdge(id, forks+facts.era, survivesUnlike)
		default:
			g.addEdge(forks+facts.era, id, continues)
		}
	}
}

// reportCycle returns true if g has a cycle.
func (a *analysis) reportCycle(g *graph, promise Promise, summary string) bool {
	cycle := g.findCycle()
	if cycle == nil {
		return false
	}
	var steps []string
	for _, step := range cycle {
		if int(step.from) < len(a.Operations) {
			steps = append(steps, a.describeOperation(OperationID(step.from))+" "+step.kind.String())
		}
	}
	a.addViolation(promise, "%s: %s the first", summary, strings.Join(steps, " "))
	return true
}
