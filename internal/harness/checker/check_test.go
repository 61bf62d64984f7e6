package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"
)

var objectX, objectY, objectZ = Object{0, 0}, Object{0, 1}, Object{1, 0}

const oldTimeline, newTimeline = 1, 2

// historyBuilder adds operations whose times are in seconds.
type historyBuilder struct {
	History
	timeline uint64
}

func newHistoryBuilder() *historyBuilder {
	return &historyBuilder{History: History{Timelines: []Timeline{{ID: oldTimeline}}, LagLimit: 10 * time.Second}, timeline: oldTimeline}
}

func newInterval(start, end int) Interval {
	return Interval{time.Duration(start) * time.Second, time.Duration(end) * time.Second}
}

func newRead(object Object, writers ...OperationID) Read { return Read{object, writers} }

func (b *historyBuilder) addOperation(start, end int, operation Operation) OperationID {
	id := OperationID(len(b.Operations))
	operation.Interval, operation.Timeline, operation.TransactionID = newInterval(start, end), b.timeline, fmt.Sprint("id", id)
	for _, object := range operation.Writes {
		operation.Keys = append(operation.Keys, object.String())
	}
	b.Operations = append(b.Operations, operation)
	return id
}

func (b *historyBuilder) addWrite(start, end int, objects ...Object) OperationID {
	return b.addOperation(start, end, Operation{Outcome: Committed, Writes: objects})
}

func (b *historyBuilder) addUpdate(start, end int, read Read, written Object) OperationID {
	return b.addOperation(start, end, Operation{Outcome: Committed, Reads: []Read{read}, Writes: []Object{written}})
}

func (b *historyBuilder) addRead(start, end int, reads ...Read) {
	b.addOperation(start, end, Operation{Outcome: Committed, Reads: reads})
}

func (b *historyBuilder) addStandbyRead(start, end int, reads ...Read) {
	b.addOperation(start, end, Operation{Outcome: Committed, IsStandby: true, Reads: reads})
}

func (b *historyBuilder) changeTimeline(lossWindow *Interval) {
	b.Timelines[0].LossWindow = lossWindow
	b.Timelines, b.timeline = append(b.Timelines, Timeline{ID: newTimeline}), newTimeline
}

func (b *historyBuilder) addToLog(ids ...OperationID) {
	for _, id := range ids {
		b.ReconciliationLog = append(b.ReconciliationLog, LogEntry{b.Operations[id].TransactionID, b.Operations[id].Keys})
	}
}

// setFinalState makes both sites end with the writes of ids.
func (b *historyBuilder) setFinalState(ids ...OperationID) {
	for _, object := range []Object{objectX, objectY, objectZ} {
		read := newRead(object, slices.DeleteFunc(slices.Clone(ids), func(id OperationID) bool {
			return !slices.Contains(b.Operations[id].Writes, object)
		})...)
		b.FinalPrimary, b.FinalStandby = append(b.FinalPrimary, read), append(b.FinalStandby, read)
	}
}

// addFailover builds a valid forced failover, which keeps one commit and loses another.
func (b *historyBuilder) addFailover() (kept, lost OperationID) {
	kept, lost = b.addWrite(0, 1, objectX), b.addWrite(4, 5, objectX, objectY)
	b.changeTimeline(new(newInterval(3, 13)))
	b.setFinalState(kept)
	b.addToLog(lost)
	return kept, lost
}

func TestValidHistories(t *testing.T) {
	for name, build := range map[string]func(*historyBuilder){
		"concurrent read misses a write": func(b *historyBuilder) {
			write := b.addWrite(0, 3, objectX, objectY)
			b.addRead(1, 2, newRead(objectX), newRead(objectY))
			b.addRead(2, 4, newRead(objectX, write), newRead(objectY, write))
			b.setFinalState(write)
		},
		"unknown outcomes commit late or never": func(b *historyBuilder) {
			late := b.addOperation(0, 1, Operation{Writes: []Object{objectX}})
			b.addOperation(0, 1, Operation{Writes: []Object{objectX}})
			b.addRead(2, 3, newRead(objectX))
			b.addRead(4, 5, newRead(objectX, late))
			b.setFinalState(late)
		},
		"standby is stale, and writes stop at the limit": func(b *historyBuilder) {
			first, second := b.addWrite(0, 1, objectX), b.addWrite(10, 11, objectY)
			b.addStandbyRead(30, 31, newRead(objectX), newRead(objectY))
			b.addStandbyRead(32, 33, newRead(objectX, first), newRead(objectY))
			b.setFinalState(first, second)
		},
		"lag exceeds a lifted limit": func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX), b.addWrite(20, 21, objectY))
			b.addStandbyRead(30, 31, newRead(objectX))
			b.LimitLifted = []Interval{newInterval(15, 40)}
		},
		"old primary serves reads after a forced failover": func(b *historyBuilder) {
			kept, lost := b.addFailover()
			b.addRead(6, 7, newRead(objectX, kept))
			b.timeline = oldTimeline
			b.addRead(8, 9, newRead(objectX, kept, lost))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newHistoryBuilder()
			build(b)
			if result := Check(&b.History); len(result.Violations) > 0 || result.LostCount != len(b.ReconciliationLog) {
				t.Errorf("result %+v, expected no violation and %d lost commits", result, len(b.ReconciliationLog))
			}
		})
	}
}

func TestInvalidHistories(t *testing.T) {
	for _, test := range []struct {
		name     string
		promise  Promise
		fragment string
		build    func(*historyBuilder)
	}{
		{"lost commit", Durability, "absent from the final state", func(b *historyBuilder) { b.addWrite(0, 1, objectX) }},
		{"observed unknown outcome disappears", Durability, "absent from the final state", func(b *historyBuilder) {
			b.addRead(2, 3, newRead(objectX, b.addOperation(0, 1, Operation{Writes: []Object{objectX}})))
		}},
		{"lost in a switchover", Durability, "absent from the final state", func(b *historyBuilder) {
			b.addWrite(0, 1, objectX)
			b.changeTimeline(nil)
		}},
		{"partial final state", Atomicity, "1 of the 2 writes", func(b *historyBuilder) {
			b.FinalPrimary = []Read{newRead(objectX, b.addWrite(0, 1, objectX, objectY))}
			b.FinalStandby = b.FinalPrimary
		}},
		{"partial standby read", Atomicity, "only a part", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX, objectY))
			b.addStandbyRead(2, 3, newRead(objectX, 0), newRead(objectY))
		}},
		{"aborted read", Atomicity, "the aborted", func(b *historyBuilder) {
			b.addRead(2, 3, newRead(objectX, b.addOperation(0, 1, Operation{Outcome: Aborted, Writes: []Object{objectX}})))
		}},
		{"aborted read by a failed attempt", Atomicity, "the aborted", func(b *historyBuilder) {
			pending := b.addOperation(0, 3, Operation{Outcome: Aborted, Writes: []Object{objectX}})
			b.addOperation(1, 3, Operation{Outcome: Aborted, Reads: []Read{newRead(objectX, pending)}, Writes: []Object{objectY}})
		}},
		{"double application", Atomicity, "twice", func(b *historyBuilder) { b.setFinalState(b.addWrite(0, 1, objectX), 0) }},
		{"value that nobody wrote", Atomicity, "nobody wrote", func(b *historyBuilder) { b.addRead(0, 1, newRead(objectX, -1)) }},
		{"slow resolution", InDoubtResolution, "took 6s", func(b *historyBuilder) { b.Resolutions = []Interval{newInterval(0, 5), newInterval(10, 16)} }},
		{"stale read", StrictSerializability, "no serial order", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX))
			b.addRead(2, 3, newRead(objectX))
		}},
		{"stale read, by Porcupine", StrictSerializability, "Porcupine", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX))
			b.addRead(2, 3, newRead(objectX))
		}},
		{"stale read across a switchover", StrictSerializability, "no serial order", func(b *historyBuilder) {
			b.addRead(2, 3, newRead(objectX))
			b.changeTimeline(nil)
			b.setFinalState(b.addWrite(0, 1, objectX))
		}},
		{"lost update", StrictSerializability, "no serial order", func(b *historyBuilder) {
			b.setFinalState(b.addUpdate(0, 9, newRead(objectX), objectX), b.addUpdate(0, 9, newRead(objectX), objectX))
		}},
		{"write skew", StrictSerializability, "no serial order", func(b *historyBuilder) {
			b.setFinalState(b.addUpdate(0, 9, newRead(objectX), objectY), b.addUpdate(0, 9, newRead(objectY), objectX))
		}},
		{"later write without the earlier one", StrictSerializability, "ends before", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(1, 2, objectX), b.addWrite(3, 4, objectZ))
			b.addRead(0, 9, newRead(objectX), newRead(objectZ, 1))
		}},
		{"long fork", StrictSerializability, "no serial order", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 9, objectX), b.addWrite(0, 9, objectZ))
			b.addRead(0, 9, newRead(objectX, 0), newRead(objectZ))
			b.addRead(0, 9, newRead(objectX), newRead(objectZ, 1))
		}},
		{"unknown timeline", StrictSerializability, "history lacks", func(b *historyBuilder) {
			b.timeline = newTimeline
			b.addRead(0, 1, newRead(objectX))
		}},
		{"standby skips a commit", StandbyPrefix, "not a prefix", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX), b.addWrite(2, 3, objectZ))
			b.addStandbyRead(4, 5, newRead(objectX), newRead(objectZ, 1))
		}},
		{"standby goes back in time", StandbyPrefix, "not a prefix", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX))
			b.addStandbyRead(2, 3, newRead(objectX, 0))
			b.addStandbyRead(4, 5, newRead(objectX))
		}},
		{"standby ends different", StandbyPrefix, "different contents", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX))
			b.FinalStandby = nil
		}},
		{"write beyond the lag limit", BoundedLag, "admitted more than", func(b *historyBuilder) {
			b.setFinalState(b.addWrite(0, 1, objectX), b.addWrite(12, 13, objectY))
			b.addStandbyRead(14, 15, newRead(objectX))
		}},
		{"loss before the window", BoundedLoss, "outside the reported window", func(b *historyBuilder) {
			b.addFailover()
			b.Timelines[0].LossWindow = new(newInterval(6, 16))
		}},
		{"loss after the window", BoundedLoss, "outside the reported window", func(b *historyBuilder) {
			b.addToLog(b.addWrite(14, 15, objectZ))
			b.addFailover()
		}},
		{"replaced primary serves a stale read", StrictSerializability, "a replaced primary answered", func(b *historyBuilder) {
			b.addRead(22, 23, newRead(objectZ))
			kept, _ := b.addFailover()
			b.setFinalState(kept, b.addWrite(20, 21, objectZ))
		}},
		{"promoted site has a gap", BoundedLoss, "not a prefix", func(b *historyBuilder) {
			b.addToLog(b.addWrite(4, 5, objectX))
			b.setFinalState(b.addWrite(6, 7, objectZ))
			b.changeTimeline(new(newInterval(3, 13)))
		}},
		{"lost commit is visible after the fork", BoundedLoss, "different sides of a fork", func(b *historyBuilder) {
			kept, lost := b.addFailover()
			b.addRead(20, 21, newRead(objectX, kept, lost))
		}},
		{"kept commit is invisible after the fork", BoundedLoss, "different sides of a fork", func(b *historyBuilder) {
			b.addFailover()
			b.addRead(20, 21, newRead(objectX))
		}},
		{"lost commit is not logged", Reconciliation, "neither", func(b *historyBuilder) {
			b.addFailover()
			b.ReconciliationLog = nil
		}},
		{"lost commit is logged twice", Reconciliation, "twice", func(b *historyBuilder) {
			_, lost := b.addFailover()
			b.addToLog(lost)
		}},
		{"kept commit is logged", Reconciliation, "both", func(b *historyBuilder) {
			kept, _ := b.addFailover()
			b.addToLog(kept)
		}},
		{"aborted transaction is logged", Reconciliation, "reported as aborted", func(b *historyBuilder) {
			b.addToLog(b.addOperation(4, 5, Operation{Outcome: Aborted, Writes: []Object{objectZ}}))
			b.addFailover()
		}},
		{"log entry is partial", Reconciliation, "its log entry has", func(b *historyBuilder) {
			b.addFailover()
			b.ReconciliationLog[0].Keys = b.ReconciliationLog[0].Keys[:1]
		}},
		{"rejoined site keeps a lost commit", IncrementalRejoin, "different contents", func(b *historyBuilder) {
			kept, lost := b.addFailover()
			b.FinalStandby = []Read{newRead(objectX, kept, lost), newRead(objectY, lost)}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			b := newHistoryBuilder()
			test.build(b)
			violations := Check(&b.History).Violations
			if !slices.ContainsFunc(violations, func(v Violation) bool {
				return v.Promise == test.promise && strings.Contains(v.Description, test.fragment)
			}) {
				t.Errorf("violations %q, expected one of %s that contains %q", violations, test.promise, test.fragment)
			}
		})
	}
}

// TestGraphAgreesWithPorcupine compares the two algorithms on random histories of one group.
func TestGraphAgreesWithPorcupine(t *testing.T) {
	verdictCounts := make(map[bool]int)
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			b := drawHistory(t)
			a := &analysis{History: &b.History, facts: make([]operationFacts, len(b.Operations)), writers: map[Object][]OperationID{}, violationCounts: map[Promise]int{}}
			a.assignEras()
			a.inferCommits()
			a.checkOrder()
			isAcyclic := len(a.result.Violations) == 0
			if porcupine.CheckOperations(setModel, a.projectOntoGroup(a.listCommitted(func(OperationID) bool { return true }), 0)) != isAcyclic {
				t.Fatalf("Porcupine disagrees with the violations %q in %+v", a.result.Violations, b.Operations)
			}
			verdictCounts[isAcyclic]++
		}
	})
	if verdictCounts[true] == 0 || verdictCounts[false] == 0 {
		t.Errorf("verdict counts %v, expected valid and invalid histories", verdictCounts)
	}
}

func drawHistory(t *rapid.T) *historyBuilder {
	b, objects := newHistoryBuilder(), rapid.SliceOfDistinct(rapid.SampledFrom([]Object{objectX, objectY}), rapid.ID)
	for range rapid.IntRange(1, 5).Draw(t, "operationCount") {
		start := rapid.IntRange(0, 6).Draw(t, "start")
		outcome := rapid.SampledFrom([]Outcome{Committed, Committed, Unknown}).Draw(t, "outcome")
		b.addOperation(start, start+rapid.IntRange(1, 6).Draw(t, "duration"), Operation{Outcome: outcome, Writes: objects.Draw(t, "writes")})
	}
	for index := range b.Operations {
		for _, object := range objects.Draw(t, "reads") {
			read := newRead(object)
			for writer, other := range b.Operations {
				if slices.Contains(other.Writes, object) && rapid.Bool().Draw(t, "isObserved") {
					read.Writers = append(read.Writers, OperationID(writer))
				}
			}
			b.Operations[index].Reads = append(b.Operations[index].Reads, read)
		}
	}
	return b
}

// TestLongHistory would exceed the test's timeout or the stack with a quadratic or recursive check.
func TestLongHistory(t *testing.T) {
	b := newHistoryBuilder()
	for group := range 50_000 {
		object := Object{Group: group}
		first := b.addWrite(4*group, 4*group+1, object)
		final := newRead(object, first, b.addUpdate(4*group+2, 4*group+3, newRead(object, first), object))
		b.FinalPrimary, b.FinalStandby = append(b.FinalPrimary, final), append(b.FinalStandby, final)
	}
	if violations := Check(&b.History).Violations; len(violations) > 0 {
		t.Fatalf("unexpected violations %q", violations)
	}
	b.addRead(300_000, 300_001, newRead(objectX))
	if violations := Check(&b.History).Violations; len(violations) == 0 {
		t.Error("a stale read at the end was not found")
	}
}
