package history

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// evidence is what the end of the run shows about one attempt.
type evidence struct {
	// finalVersion is the version of its markers in the final state, or zero.
	finalVersion Timestamp
	entry        *LostEntry
}

// determineOutcomes fills c.commits, and checks each answer against the evidence (P1, P2, P8).
func (c *checker) determineOutcomes() {
	finalVersions := map[string]Timestamp{}
	for _, row := range c.FinalRows {
		finalVersions[row.Key] = row.Version
	}
	entries := c.indexEntriesByMarker()
	for operationIndex := range c.Operations {
		operation := &c.Operations[operationIndex]
		for attemptIndex := range operation.Attempts {
			attempt := &operation.Attempts[attemptIndex]
			markers := listMarkers(attempt.Mutations)
			if len(markers) == 0 {
				continue
			}
			found := evidence{entry: entries[markers[0]]}
			for _, marker := range markers {
				if (entries[marker] == nil) != (found.entry == nil) {
					c.addViolation(Reconciliation, "of the markers %q and %q of %v, only one is exported", markers[0], marker, operation)
				}
				if finalVersions[marker] != finalVersions[markers[0]] {
					c.addViolation(Atomicity, "%v has the final version %d in %q and %d in %q",
						operation, finalVersions[markers[0]], markers[0], finalVersions[marker], marker)
				}
				found.finalVersion = max(found.finalVersion, finalVersions[marker])
				delete(entries, marker)
			}
			c.determineOutcome(operation, attemptIndex, found)
		}
	}
	for marker, entry := range entries {
		c.addViolation(Reconciliation, "entry %s has the marker %q, which no client sent", entry.TransactionID, marker)
	}
	for _, entry := range c.UndecidedEntries {
		if entry.IsApplied {
			c.addViolation(Reconciliation, "the undecided entry %s has been applied", entry.TransactionID)
		}
	}
}

func (c *checker) indexEntriesByMarker() map[string]*LostEntry {
	entries := map[string]*LostEntry{}
	for index := range c.LostEntries {
		entry := &c.LostEntries[index]
		markers := listMarkers(entry.Mutations)
		if len(markers) == 0 {
			c.addViolation(Reconciliation, "entry %s has no marker, so no client sent it", entry.TransactionID)
		}
		for _, marker := range markers {
			if other := entries[marker]; other != nil {
				c.addViolation(Reconciliation, "entries %s and %s both export %q", other.TransactionID, entry.TransactionID, marker)
			} else {
				entries[marker] = entry
			}
		}
	}
	return entries
}

func listMarkers(mutations []Mutation) []string {
	var markers []string
	for _, mutation := range mutations {
		if strings.HasPrefix(mutation.Key, MarkerPrefix) {
			markers = append(markers, mutation.Key)
		}
	}
	return markers
}

func (c *checker) determineOutcome(operation *Operation, attemptIndex int, found evidence) {
	committed := commit{operation: operation, attempt: &operation.Attempts[attemptIndex]}
	isLast := attemptIndex == len(operation.Attempts)-1
	switch {
	case isLast && operation.Outcome == Succeeded:
		committed.Position = operation.Commit
		c.checkAcknowledgedCommit(committed, found)
	case found.entry != nil:
		committed.Position = c.locateCommit(found.entry.Commit.Timeline, found.entry.Commit.Timestamp)
	case found.finalVersion != 0:
		committed.Position = c.locateCommit(c.FinalTimeline, found.finalVersion)
	default:
		return
	}
	if isLast && operation.Outcome == Unknown {
		c.report.UnknownCommitted++
	} else if !isLast || operation.Outcome != Succeeded {
		c.addViolation(Atomicity, "attempt %d of %v was reported as not committed, and committed at %v", attemptIndex+1, operation, committed.Position)
	}
	c.report.Commits++
	c.commits = append(c.commits, committed)
	if found.entry != nil {
		c.checkLostEntry(committed, found)
	}
}

func (c *checker) checkAcknowledgedCommit(committed commit, found evidence) {
	if c.includes(c.FinalTimeline, committed.Position) {
		if found.finalVersion != committed.Timestamp {
			c.addViolation(Durability, "%v was acknowledged at %v, and its markers have the final version %d", committed.operation, committed.Position, found.finalVersion)
		}
		return
	}
	c.report.LostAcknowledged++
	if found.entry == nil {
		c.checkUndecidedEntry(committed)
	}
}

// maxCommitIndexDelay bounds how long a follower's log can hold an acknowledged commit without its leader's proof of that.
const maxCommitIndexDelay = time.Second

// checkUndecidedEntry takes an acknowledged commit above a fork. Its outcome may be unknown only if the
// survivor's disk had a vote of it above the commit index, which is also the state after an abort by the lost replicas.
func (c *checker) checkUndecidedEntry(committed commit) {
	operation := committed.operation
	index := slices.IndexFunc(c.UndecidedEntries, func(entry LostEntry) bool { return entry.TransactionID == operation.TransactionID })
	forkIndex := slices.IndexFunc(c.Forks, func(fork Fork) bool {
		return fork.Parent.Timeline == committed.Timeline && slices.Contains(fork.UncommittedVotes, operation.TransactionID)
	})
	switch {
	case index < 0:
		c.addViolation(Reconciliation, "%v was acknowledged at %v, above a fork, and has no entry", operation, committed.Position)
	case forkIndex < 0:
		c.addViolation(Reconciliation, "the entry of %v has an unknown outcome, although no survivor had a vote of it above the commit index", operation)
	case operation.End < c.Forks[forkIndex].Start-maxCommitIndexDelay:
		c.addViolation(Reconciliation, "%v was acknowledged over %v before its fork, and the survivor still lacked its commit index", operation, maxCommitIndexDelay)
	case !slices.Equal(sortMutations(c.UndecidedEntries[index].Mutations), sortMutations(committed.attempt.Mutations)):
		c.addViolation(Reconciliation, "%v wrote %.40v, and its undecided entry has %.40v", operation, committed.attempt.Mutations, c.UndecidedEntries[index].Mutations)
	}
}

func (c *checker) checkLostEntry(committed commit, found evidence) {
	c.report.LostCommits++
	entry, operation := found.entry, committed.operation
	switch position := c.locateCommit(entry.Commit.Timeline, entry.Commit.Timestamp); {
	case c.includes(c.FinalTimeline, position):
		c.addViolation(Reconciliation, "%v has an entry at %v, which no fork has cut off", operation, entry.Commit)
	case position != committed.Position || entry.TransactionID != operation.TransactionID:
		c.addViolation(Reconciliation, "%v at %v has the entry %s at %v", operation, committed.Position, entry.TransactionID, entry.Commit)
	case !entry.IsComplete || !slices.Equal(sortMutations(entry.Mutations), sortMutations(committed.attempt.Mutations)):
		c.addViolation(Reconciliation, "%v wrote %.40v, and its entry (complete: %t) has %.40v", operation, committed.attempt.Mutations, entry.IsComplete, entry.Mutations)
	}
	switch {
	case entry.IsApplied && found.finalVersion > c.ApplyTimestamp:
		// The model now has the mutations once, so a second application shows in the counters.
		c.report.AppliedEntries++
		committed.Position, committed.isApplied = Position{c.FinalTimeline, found.finalVersion}, true
		c.commits = append(c.commits, committed)
	case entry.IsApplied || found.finalVersion != 0:
		c.addViolation(Reconciliation, "the entry of %v (applied: %t) has markers with the final version %d; applying began at %d",
			operation, entry.IsApplied, found.finalVersion, c.ApplyTimestamp)
	}
}

func sortMutations(mutations []Mutation) []Mutation {
	return slices.SortedFunc(slices.Values(mutations), func(a, b Mutation) int { return cmp.Compare(a.Key, b.Key) })
}
