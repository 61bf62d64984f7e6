package history

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// The timelines of the sample history.
const (
	first TimelineID = iota + 1
	switched
	promoted
)

func newInterval(startSeconds, endSeconds float64) Interval {
	return Interval{time.Duration(startSeconds * float64(time.Second)), time.Duration(endSeconds * float64(time.Second))}
}

// newOperation returns a successful operation that lasts for half a second. Its name is also its transaction ID.
func newOperation(name string, startSeconds float64, commit Position, attempts ...Attempt) Operation {
	operation := Operation{Interval: newInterval(startSeconds, startSeconds+0.5), Name: name, TransactionID: name, Outcome: Succeeded, Commit: commit}
	for _, attempt := range attempts {
		attempt.BuildTime = operation.Start + time.Millisecond
		operation.Attempts = append(operation.Attempts, attempt)
	}
	return operation
}

func newPut(key, value string) Mutation { return Mutation{Kind: Put, Key: key, Value: value} }

func newMarker(name string) Mutation { return newPut(MarkerPrefix+name, "") }

func newWrite(mutations ...Mutation) Attempt { return Attempt{Mutations: mutations} }

// newScan returns an attempt that has read rows from the range that holds the keys "a" and "b".
func newScan(point Position, rows []Row, mutations ...Mutation) Attempt {
	return Attempt{ReadPoint: point, Reads: []Read{{StartKey: "a", EndKey: "c", Rows: rows}}, Mutations: mutations}
}

// newSampleHistory returns a correct history with a switchover, a forced failover, and every kind of record.
func newSampleHistory() *History {
	stateAt10, stateAt20 := []Row{{"a", "1", 10}, {"b", "1", 10}}, []Row{{"a", "2", 20}, {"b", "1", 10}}
	lostMutations := []Mutation{{Kind: Add, Key: "count", Amount: 7}, newMarker("lost")}
	failed := newOperation("failed", 4, Position{}, Attempt{
		Conditions: []Condition{{RequireValue, Row{Key: "a", Value: "1"}}}, Mutations: []Mutation{newMarker("failed")},
	})
	failed.Outcome, failed.FailedKey = ConditionFailed, "a"
	unknown := newOperation("unknown", 5, Position{}, newWrite(Mutation{Kind: Add, Key: "count", Amount: 1, IsBounded: true}, newMarker("unknown")))
	unknown.Outcome, unknown.IsTimedOut = Unknown, true
	standbyRead, laterStandbyRead := newOperation("standby read", 6, Position{}, newScan(Position{first, 15}, stateAt10)),
		newOperation("later standby read", 7, Position{}, newScan(Position{first, 21}, stateAt20))
	standbyRead.IsStandby, laterStandbyRead.IsStandby = true, true
	finalRows := []Row{
		{"a", "2", 20}, {"count", "8", 210}, {"marker/delete", "", 205}, {"marker/insert-a", "", 10}, {"marker/insert-b", "", 10},
		{"marker/lost", "", 210}, {"marker/rewrite", "", 20}, {"marker/unknown", "", 30},
	}
	return &History{
		LagLimit: 10 * time.Second, ResolutionLimit: 5 * time.Second,
		Operations: []Operation{
			newOperation("insert", 0, Position{first, 10}, newWrite(newPut("a", "1"), newPut("b", "1"), newMarker("insert-a"), newMarker("insert-b"))),
			newOperation("rewrite", 1, Position{first, 20},
				newScan(Position{first, 11}, stateAt10, newPut("a", "retried"), newMarker("retried")),
				newScan(Position{first, 12}, stateAt10, newPut("a", "2"), newMarker("rewrite"))),
			newOperation("read", 2, Position{}, newScan(Position{first, 21}, stateAt20)),
			newOperation("submitted read", 3, Position{}, Attempt{Reads: []Read{{StartKey: "a", EndKey: "a\x00", Rows: stateAt20[:1]}}}),
			failed, unknown, standbyRead, laterStandbyRead,
			newOperation("lost", 20, Position{switched, 120}, newWrite(lostMutations...)),
			newOperation("delete", 40, Position{promoted, 205}, newWrite(Mutation{Kind: Delete, Key: "b"}, newMarker("delete"))),
		},
		FirstTimeline: first,
		Forks: []Fork{
			{Interval: newInterval(10, 11), Timeline: switched, Parent: Position{first, 100}},
			{Interval: newInterval(35, 36), Timeline: promoted, Parent: Position{switched, 110}, IsForced: true, LossWindow: new(newInterval(19, 29))},
		},
		MajorityOutages: []Interval{newInterval(8, 9)},
		StandbyOutages:  []Interval{newInterval(19, 35)},
		Probes:          []Probe{{Interval: newInterval(9, 10)}},
		CatchUps:        []CatchUp{{Interval: newInterval(19, 41), TransferredBytes: 200}},
		ApplyTimestamp:  206, FinalTimeline: promoted, FinalRows: finalRows, FinalStandbyRows: slices.Clone(finalRows),
		LostEntries:    []LostEntry{{Position{switched, 120}, "lost", true, true, slices.Clone(lostMutations)}},
		RestoredStates: []RestoredState{{900 * time.Millisecond, Position{first, 15}, slices.Concat(stateAt10, finalRows[3:5])}},
	}
}

func (h *History) getOperation(name string) *Operation {
	return &h.Operations[slices.IndexFunc(h.Operations, func(operation Operation) bool { return operation.Name == name })]
}

func (h *History) getFinalRow(key string) *Row {
	return &h.FinalRows[slices.IndexFunc(h.FinalRows, func(row Row) bool { return row.Key == key })]
}

func (h *History) deleteFinalRow(key string) {
	h.FinalRows = slices.DeleteFunc(h.FinalRows, func(row Row) bool { return row.Key == key })
}

func (h *History) addFinalMarker(name string, version Timestamp) {
	h.FinalRows = append(h.FinalRows, Row{Key: MarkerPrefix + name, Version: version})
}

// replaceRead changes what the first attempt of an operation has read.
func (h *History) replaceRead(name string, point Position, rows ...Row) {
	attempt := &h.getOperation(name).Attempts[0]
	attempt.ReadPoint, attempt.Reads[0].Rows = point, rows
}

func TestSampleHistoryPasses(t *testing.T) {
	report := Check(newSampleHistory())
	expected := Counts{
		Commits: 5, UnknownOutcomes: 1, UnknownCommitted: 1, FailedConditions: 1, PrimaryReads: 3, RetriedAttemptReads: 1, StandbyReads: 2, Restores: 1,
		Timelines: 3, LostCommits: 1, LostAcknowledged: 1, AppliedEntries: 1, LongestProbe: time.Second, MaxCatchUpPercent: 63,
	}
	if len(report.Violations) > 0 || report.Counts != expected {
		t.Errorf("report %+v, expected no violation and %+v", report, expected)
	}
}

func TestOnlyAnUpdateMayReadBelowItsReadPoint(t *testing.T) {
	for _, isUpdate := range []bool{false, true} {
		history := newSampleHistory()
		concurrent := newOperation("concurrent", 1, Position{}, newScan(Position{first, 25}, []Row{{"a", "1", 10}, {"b", "1", 10}}))
		concurrent.IsUpdate = isUpdate
		history.Operations = append(history.Operations, concurrent)
		if violations := Check(history).Violations; (len(violations) == 0) != isUpdate {
			t.Errorf("with IsUpdate %t, the violations are %q", isUpdate, violations)
		}
	}
}

// doctoredHistories has at least one change of the sample for each kind of violation.
var doctoredHistories = []struct {
	name    string
	promise Promise
	message string
	change  func(*History)
}{
	{"acknowledged commit is missing", Durability, "was acknowledged at", func(h *History) { h.deleteFinalRow("marker/rewrite") }},
	{"final value is old", Durability, "final state of the primary", func(h *History) { *h.getFinalRow("a") = Row{"a", "1", 10} }},
	{"entry is applied twice", Durability, "final state of the primary", func(h *History) { h.getFinalRow("count").Value = "15" }},
	{"final timeline is unknown", Durability, "final timeline", func(h *History) { h.FinalTimeline = 9 }},
	{"acknowledgment without majority", Durability, "no majority", func(h *History) { h.MajorityOutages[0] = newInterval(0.9, 2) }},

	{"commit is partial", Atomicity, "has the final version", func(h *History) { h.deleteFinalRow("marker/insert-b") }},
	{"retried attempt committed", Atomicity, "reported as not committed", func(h *History) { h.addFinalMarker("retried", 13) }},
	{"failed operation committed", Atomicity, "reported as not committed", func(h *History) { h.addFinalMarker("failed", 25) }},

	{"resolution is slow", Resolution, "waited for", func(h *History) { h.Probes[0].Interval = newInterval(9, 14.1) }},
	{"outcome is unknown without reason", Resolution, "not resolved", func(h *History) { h.getOperation("unknown").IsTimedOut = false }},

	{"read is stale", Serializability, "read a state that ended", func(h *History) { h.replaceRead("read", Position{first, 15}, Row{"a", "1", 10}, Row{"b", "1", 10}) }},
	{"read misses a row", Serializability, "no row, expected", func(h *History) { h.replaceRead("read", Position{first, 21}, Row{"a", "2", 20}) }},
	{"read has a row that nobody wrote", Serializability, "expected no row", func(h *History) { h.replaceRead("read", Position{first, 5}, Row{"a", "0", 4}) }},
	{"submitted read misses a row", Serializability, "not its state at any time", func(h *History) { h.replaceRead("submitted read", Position{}) }},
	{"submitted read shows the future", Serializability, "not its state at any time", func(h *History) {
		h.getOperation("submitted read").Interval, h.getOperation("submitted read").Attempts[0].BuildTime = newInterval(0.6, 0.7), 700*time.Millisecond
	}},
	{"retried attempt reads uncommitted data", Serializability, `"dirty"`, func(h *History) {
		h.replaceRead("rewrite", Position{first, 11}, Row{"a", "dirty", 11}, Row{"b", "1", 10})
	}},
	{"retried attempt reads stale data", Serializability, "read a state that ended", func(h *History) { h.replaceRead("rewrite", Position{first, 5}) }},
	{"update reads stale data below its read point", Serializability, "no row, expected", func(h *History) {
		h.getOperation("rewrite").IsUpdate = true
		h.replaceRead("rewrite", Position{first, 11})
	}},
	{"read goes back behind another read", Serializability, "read a state that ended", func(h *History) {
		h.getOperation("rewrite").End = 9 * time.Second
		h.Operations = append(h.Operations, newOperation("second read", 3, Position{}, h.getOperation("standby read").Attempts...))
	}},
	{"read ignores its own write", Serializability, `expected "a"="retried"`, func(h *History) { h.getOperation("rewrite").Attempts[0].Reads[0].MutationCount = 1 }},
	{"submitted read is stale", Serializability, "not its state at any time", func(h *History) { h.replaceRead("submitted read", Position{}, Row{"a", "1", 10}) }},
	{"update is lost", Serializability, "and had read", func(h *History) {
		h.Operations = append(h.Operations, newOperation("concurrent", 1, Position{first, 19}, newWrite(newPut("a", "3"), newMarker("concurrent"))))
	}},
	{"writes are unordered", Serializability, "at the same timestamp", func(h *History) {
		h.Operations = append(h.Operations, newOperation("concurrent", 1, Position{first, 20}, newWrite(newPut("a", "3"), newMarker("concurrent"))))
	}},
	{"commit precedes an earlier one", Serializability, "not after", func(h *History) { h.getFinalRow("marker/unknown").Version = 19 }},
	{"condition is ignored", Serializability, "against its condition", func(h *History) {
		h.getOperation("delete").Attempts[0].Conditions = []Condition{{RequireAbsent, Row{Key: "a"}}}
	}},
	{"bound is ignored", Serializability, "below its bound", func(h *History) { h.getOperation("unknown").Attempts[0].Mutations[0].Amount = -1 }},
	{"condition fails without reason", Serializability, "met its condition", func(h *History) { h.getOperation("failed").Attempts[0].Conditions[0].Value = "2" }},
	{"old primary answers after a switchover", Serializability, "known successor", func(h *History) {
		read := h.getOperation("read")
		read.Interval, read.ClientIndex = newInterval(21, 22), 1
	}},
	{"old primary answers after a promoted site's commit", Serializability, "known successor", func(h *History) {
		read := h.getOperation("read")
		read.Interval, read.ClientIndex, read.Attempts[0].ReadPoint = newInterval(41, 42), 1, Position{switched, 121}
	}},
	{"read past the lease", Serializability, "after the standby had gone silent", func(h *History) { h.StandbySilences = []Interval{newInterval(-9, 3)} }},
	{"client returns to an old timeline", Serializability, "known successor", func(h *History) {
		h.getOperation("read").Interval, h.getOperation("read").Attempts[0].ReadPoint = newInterval(41, 42), Position{switched, 121}
	}},

	{"standby shows part of a transaction", StandbyPrefix, "no row, expected", func(h *History) { h.replaceRead("standby read", Position{first, 15}, Row{"a", "1", 10}) }},
	{"standby goes back", StandbyPrefix, "went back", func(h *History) { h.replaceRead("later standby read", Position{first, 5}) }},
	{"standby lacks an awaited commit", StandbyPrefix, "had waited for", func(h *History) { h.getOperation("standby read").Minimum = Position{first, 20} }},
	{"standby confirms a lost commit", StandbyPrefix, "had waited for", func(h *History) {
		read := h.getOperation("later standby read")
		read.Minimum, read.Attempts[0].ReadPoint = Position{switched, 120}, Position{promoted, 200}
	}},
	{"standby ends different", StandbyPrefix, "final state of the standby", func(h *History) { h.FinalStandbyRows = h.FinalStandbyRows[1:] }},

	{"acknowledgment past the lag limit", BoundedLag, "after the standby had stopped", func(h *History) { h.StandbyOutages[0].Start = 9 * time.Second }},
	{"loss exceeds the lag limit", BoundedLag, "lost the acknowledged commits of", func(h *History) {
		h.Operations = append(h.Operations, newOperation("late", 31, Position{switched, 130}, newWrite(newMarker("late"))))
	}},

	{"loss precedes the window", BoundedLoss, "outside the reported window", func(h *History) { h.Forks[1].LossWindow.Start = 21 * time.Second }},
	{"loss follows the window", BoundedLoss, "outside the reported window", func(h *History) { h.Forks[1].LossWindow.End = 20 * time.Second }},
	{"switchover loses a commit", BoundedLoss, "outside the reported window", func(h *History) { h.Forks[0].Parent.Timestamp = 15 }},
	{"promotion drops a visible commit", BoundedLoss, "was then promoted", func(h *History) { h.Forks[0].Parent.Timestamp = 15 }},
	{"bounded window loses a durable commit", StandbyDurability, "is durable", func(h *History) { h.getOperation("lost").IsDurable = true }},
	{"open window loses a confirmed commit", StandbyDurability, "is durable", func(h *History) {
		h.getOperation("lost").IsConfirmed, h.Forks[1].LossWindow.End = true, OpenEnd
	}},

	{"entry is missing", Reconciliation, "has no entry", func(h *History) { h.LostEntries = nil }},
	{"entry of a proven commit is undecided", Reconciliation, "has an unknown outcome", func(h *History) {
		h.LostEntries, h.UndecidedEntries, h.Forks[1].Start = nil, h.LostEntries, h.getOperation("lost").End
	}},
	{"entry of an old commit is undecided", Reconciliation, "still lacked its commit index", func(h *History) {
		h.LostEntries, h.UndecidedEntries, h.Forks[1].UncommittedVotes = nil, h.LostEntries, []string{"lost"}
	}},
	{"undecided entry lacks a write", Reconciliation, "its undecided entry has", func(h *History) {
		h.LostEntries, h.UndecidedEntries, h.Forks[1].Start = nil, h.LostEntries, h.getOperation("lost").End
		h.UndecidedEntries[0].Mutations, h.Forks[1].UncommittedVotes = h.UndecidedEntries[0].Mutations[1:], []string{"lost"}
	}},
	{"undecided entry is applied", Reconciliation, "has been applied", func(h *History) { h.UndecidedEntries = h.LostEntries }},
	{"entry lacks a shard", Reconciliation, "only one is exported", func(h *History) {
		attempt := &h.getOperation("lost").Attempts[0]
		attempt.Mutations = append(attempt.Mutations, newMarker("lost-elsewhere"))
	}},
	{"entry is repeated", Reconciliation, "both export", func(h *History) { h.LostEntries = append(h.LostEntries, h.LostEntries[0]) }},
	{"entry is incomplete", Reconciliation, "complete: false", func(h *History) { h.LostEntries[0].IsComplete = false }},
	{"entry has other writes", Reconciliation, "and its entry", func(h *History) { h.LostEntries[0].Mutations[0].Amount = 8 }},
	{"entry has another ID", Reconciliation, "has the entry", func(h *History) { h.LostEntries[0].TransactionID = "other" }},
	{"entry has no marker", Reconciliation, "has no marker", func(h *History) { h.LostEntries = append(h.LostEntries, LostEntry{}) }},
	{"entry was never sent", Reconciliation, "which no client sent", func(h *History) {
		h.LostEntries = append(h.LostEntries, LostEntry{Mutations: []Mutation{newMarker("invented")}})
	}},
	{"surviving commit has an entry", Reconciliation, "no fork has cut off", func(h *History) { h.Forks[1].Parent.Timestamp = 125 }},
	{"pending entry is merged", Reconciliation, "applied: false", func(h *History) { h.LostEntries[0].IsApplied = false }},
	{"entry is merged before the command", Reconciliation, "applying began", func(h *History) { h.ApplyTimestamp = 211 }},

	{"restore has part of a transaction", StandbyPrefix, "the restore to", func(h *History) { h.RestoredStates[0].Rows = h.RestoredStates[0].Rows[1:] }},
	{"restore is on an unknown timeline", StandbyPrefix, "unknown timeline", func(h *History) { h.RestoredStates[0].Position.Timeline = 9 }},
	{"restore passes its time", StandbyPrefix, "has the later", func(h *History) { h.RestoredStates[0].Time = -time.Second }},
	{"restore ends early", StandbyPrefix, "lacks the commit", func(h *History) { h.RestoredStates[0].Time = 8 * time.Second }},

	{"catch-up copies too much", IncrementalCatchUp, "missed bytes", func(h *History) { h.CatchUps[0].TransferredBytes = 400 }},

	{"replicas differ", NodeFailures, "digests differ", func(h *History) { h.NodeProblems = []string{"digests differ"} }},
	{"error is unexpected", NodeFailures, "returned", func(h *History) { h.getOperation("read").Outcome = UnexpectedError }},
}

func TestDoctoredHistoriesFail(t *testing.T) {
	for _, doctored := range doctoredHistories {
		t.Run(doctored.name, func(t *testing.T) {
			history := newSampleHistory()
			doctored.change(history)
			violations := Check(history).Violations
			if !slices.ContainsFunc(violations, func(violation Violation) bool {
				return violation.Promise == doctored.promise && strings.Contains(violation.Message, doctored.message)
			}) {
				t.Errorf("violations %q, expected one of P%d with %q", violations, doctored.promise, doctored.message)
			}
		})
	}
}
