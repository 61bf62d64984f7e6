package workload_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload/workloadtest"
)

type fixture struct {
	*testing.T
	store    *workloadtest.Store
	workload *workload.Workload
	history  *workload.History
}

func newFixture(t *testing.T, name string) *fixture {
	t.Helper()
	f := &fixture{T: t, store: workloadtest.NewStore(8), history: workload.NewHistory(0, 1)}
	var err error
	if f.workload, err = workload.New(workload.Config{Name: name, Scale: 0.0002, Seed: 1, Namespace: "test"}, f.store); err != nil {
		t.Fatal(err)
	}
	var rowCount atomic.Uint64
	if err := f.workload.Load(t.Context(), f.history, &rowCount); err != nil || rowCount.Load() != f.workload.InitialRowCount() {
		t.Fatalf("Load wrote %d rows with error %v, expected %d rows", rowCount.Load(), err, f.workload.InitialRowCount())
	}
	return f
}

func (f *fixture) executeOperations(count int) {
	finished := make(chan struct{})
	recordOutcome := func(execution *workload.Execution, result client.Result, err error) {
		execution.RecordOutcome(workload.CommitPoint{Timeline: result.Timeline, Timestamp: result.CommitTimestamp}, err)
		finished <- struct{}{}
	}
	for index := range count {
		f.workload.NewExecution(f.history.AddOperation(workload.Phase(index/500)), recordOutcome).Start(f.Context())
		<-finished
	}
	f.store.SetInterceptor(nil)
}

func (f *fixture) verifyState(options workload.VerifyOptions) workload.Verdict {
	f.Helper()
	verdict, err := f.workload.Verify(f.Context(), []*workload.History{f.history}, options)
	if err != nil {
		f.Fatal(err)
	}
	return verdict
}

func (f *fixture) expectViolation(verdict workload.Verdict, prefix string) {
	f.Helper()
	if !slices.ContainsFunc(verdict.Violations, func(violation string) bool { return strings.HasPrefix(violation, prefix) }) {
		f.Errorf("violations are %q, expected one that starts with %q", verdict.Violations, prefix)
	}
}

// getKind returns the freight transaction that has writes.
func getKind(writes []workloadtest.Write) string {
	isFirstIn := func(table string) bool { return bytes.Contains(writes[0].Key, []byte(table)) }
	switch {
	case isFirstIn("/declaration/"):
		return "file_customs"
	case isFirstIn("/invoice/"):
		return "settle"
	case writes[len(writes)-1].IsAdd:
		return "book"
	default:
		return "update_status"
	}
}

// injectOnce applies fault to the tenth transaction of kind.
func (f *fixture) injectOnce(kind string, fault func(*workloadtest.Commit)) {
	count := 0
	f.store.SetInterceptor(func(commit *workloadtest.Commit) {
		if getKind(commit.Writes[workload.Primary]) == kind {
			if count++; count == 10 {
				fault(commit)
			}
		}
	})
}

// editWrites returns a fault that changes the writes on both sites and returns err to the client.
func editWrites(err error, edit func([]workloadtest.Write) []workloadtest.Write) func(*workloadtest.Commit) {
	return func(commit *workloadtest.Commit) {
		writes := edit(commit.Writes[workload.Primary])
		commit.Writes, commit.Err = [2][]workloadtest.Write{writes, writes}, err
	}
}

func keepAll(writes []workloadtest.Write) []workloadtest.Write   { return writes }
func dropAll([]workloadtest.Write) []workloadtest.Write          { return nil }
func dropFirst(writes []workloadtest.Write) []workloadtest.Write { return writes[1:] }
func dropLast(writes []workloadtest.Write) []workloadtest.Write  { return writes[:len(writes)-1] }
func repeatAll(writes []workloadtest.Write) []workloadtest.Write { return slices.Repeat(writes, 2) }

func corruptFirst(writes []workloadtest.Write) []workloadtest.Write {
	writes[0].Value[len(writes[0].Value)-1]++
	return writes
}

func addForeignRow(writes []workloadtest.Write) []workloadtest.Write {
	return append(writes, workloadtest.Write{Key: []byte("test/event/{0000000001}/x")})
}

func TestVerifyAcceptsCorrectStore(t *testing.T) {
	for _, name := range []string{"freight", "freight-hot", "freight-heavy"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, name)
			faults := []func(*workloadtest.Commit){
				editWrites(client.ErrOutcomeUnknown, keepAll), editWrites(client.ErrOutcomeUnknown, dropAll), editWrites(client.ErrThrottled, dropAll),
			}
			unknownCount := 0
			f.store.SetInterceptor(func(commit *workloadtest.Commit) {
				if index := int(commit.Timestamp % 7); index < len(faults) {
					faults[index](commit)
					unknownCount += 1 - index/2
				}
			})
			f.executeOperations(3000)
			for _, site := range []workload.Site{workload.Primary, workload.Standby} {
				if err := f.workload.Audit(t.Context(), site); err != nil {
					t.Fatal(err)
				}
			}
			verdict := f.verifyState(workload.VerifyOptions{})
			if verdict.ViolationCount != 0 || verdict.UnknownCount != unknownCount || verdict.RowCount <= f.workload.InitialRowCount() {
				t.Errorf("verdict is %+v, expected no violation, %d unknown outcomes and new rows", verdict, unknownCount)
			}
		})
	}
}

func TestVerifyDetectsFault(t *testing.T) {
	allKinds := []string{"update_status", "file_customs", "book", "settle"}
	withTwoRows, withAdds := allKinds[:3], allKinds[2:]
	for _, test := range []struct {
		name     string
		kinds    []string
		fault    func(*workloadtest.Commit)
		expected string
	}{
		{"lost write", allKinds, editWrites(nil, dropAll), "lost write"},
		{"rejected but applied", allKinds, editWrites(client.ErrConflict, keepAll), "unexpected commit"},
		{"first row missing", withTwoRows, editWrites(nil, dropFirst), "partial transaction"},
		{"unknown and first row missing", withTwoRows, editWrites(client.ErrOutcomeUnknown, dropFirst), "partial transaction"},
		{"unknown and only amounts applied", []string{"settle"}, editWrites(client.ErrOutcomeUnknown, dropFirst), "wrong balance"},
		{"one amount missing", withAdds, editWrites(nil, dropLast), "wrong balance"},
		{"double application", withAdds, editWrites(nil, repeatAll), "wrong balance"},
		{"corrupt value", allKinds, editWrites(nil, corruptFirst), "phantom value"},
		{"foreign row", []string{"book"}, editWrites(nil, addForeignRow), "phantom value"},
		{"standby misses a commit", []string{"file_customs", "book"}, func(commit *workloadtest.Commit) { commit.Writes[workload.Standby] = nil }, "diverged standby"},
		{"standby has a surplus row", []string{"book"}, func(commit *workloadtest.Commit) {
			commit.Writes[workload.Standby] = addForeignRow(commit.Writes[workload.Standby])
		}, "diverged standby"},
	} {
		for _, kind := range test.kinds {
			t.Run(test.name+"/"+kind, func(t *testing.T) {
				f := newFixture(t, "freight")
				f.injectOnce(kind, test.fault)
				f.executeOperations(1500)
				f.expectViolation(f.verifyState(workload.VerifyOptions{}), test.expected)
			})
		}
	}
}

// The changed row is on a page that the verifier reads only from the primary, as long as the digests are equal.
func TestVerifyDetectsDivergenceBeyondFirstPage(t *testing.T) {
	for _, digestError := range []error{nil, client.ErrUnavailable} {
		store, history := workloadtest.NewStore(2), workload.NewHistory(0, 1)
		store.DigestError = digestError
		loaded, err := workload.New(workload.Config{Name: "freight", Scale: 0.002, Seed: 1, Namespace: "test"}, store)
		if err != nil {
			t.Fatal(err)
		}
		store.SetInterceptor(func(commit *workloadtest.Commit) {
			commit.Writes[workload.Standby] = slices.DeleteFunc(commit.Writes[workload.Standby], func(write workloadtest.Write) bool {
				return string(write.Key) == "test/shipment/{000000270f}"
			})
		})
		if err := loaded.Load(t.Context(), history, new(atomic.Uint64)); err != nil {
			t.Fatal(err)
		}
		f := &fixture{T: t, store: store, workload: loaded, history: history}
		f.expectViolation(f.verifyState(workload.VerifyOptions{}), "diverged standby")
	}
}

func TestVerifyDetectsReplayedInsert(t *testing.T) {
	f := newFixture(t, "freight")
	var replayed []workloadtest.Write
	f.injectOnce("file_customs", func(commit *workloadtest.Commit) { replayed = commit.Writes[workload.Primary] })
	f.executeOperations(500)
	f.injectOnce("book", editWrites(nil, func(writes []workloadtest.Write) []workloadtest.Write { return append(writes, replayed...) }))
	f.executeOperations(500)
	f.expectViolation(f.verifyState(workload.VerifyOptions{}), "double application")
}

// A rewrite that is visible for a while and then undone leaves no trace in the final state.
func TestVerifyDetectsReadOfAbortedWrite(t *testing.T) {
	f := newFixture(t, "freight")
	shipments, err := f.store.Scan(t.Context(), workload.ScanRequest{Start: []byte("test/shipment/"), Shard: workload.AllShards})
	if err != nil {
		t.Fatal(err)
	}
	f.store.SetInterceptor(func(commit *workloadtest.Commit) {
		if getKind(commit.Writes[workload.Primary]) == "update_status" {
			editWrites(client.ErrConflict, dropLast)(commit)
		}
	})
	f.executeOperations(1500)
	if _, err := f.store.PutRows(t.Context(), shipments); err != nil {
		t.Fatal(err)
	}
	f.expectViolation(f.verifyState(workload.VerifyOptions{}), "phantom value")
}

func TestAuditDetectsPartialTransaction(t *testing.T) {
	f := newFixture(t, "freight")
	f.injectOnce("book", func(commit *workloadtest.Commit) {
		commit.Writes[workload.Standby] = dropLast(commit.Writes[workload.Standby])
	})
	f.executeOperations(500)
	for expectedCount, site := range []workload.Site{workload.Primary, workload.Standby} {
		if err := f.workload.Audit(t.Context(), site); err != nil {
			t.Fatal(err)
		}
		if violations, count := f.workload.Violations(); count != expectedCount {
			t.Errorf("after the audit of the %s the violations are %q, expected %d", site, violations, expectedCount)
		}
	}
}

func TestVerifyAfterForcedFailover(t *testing.T) {
	const lostCount = 100
	for forkOffset, expected := range map[int]string{0: "", 1: "lost write", -1: "unexpected commit"} {
		t.Run(fmt.Sprint(forkOffset), func(t *testing.T) {
			f := newFixture(t, "freight")
			var last client.Timestamp
			f.store.SetInterceptor(func(commit *workloadtest.Commit) { last = commit.Timestamp })
			f.executeOperations(500)
			f.store.SetInterceptor(editWrites(nil, dropAll))
			f.executeOperations(lostCount * 5 / 4)
			fork := workload.CommitPoint{Timeline: workloadtest.Timeline, Timestamp: client.Timestamp(int(last) + forkOffset)}
			verdict := f.verifyState(workload.VerifyOptions{Forks: []workload.CommitPoint{fork}})
			if expected != "" {
				f.expectViolation(verdict, expected)
			} else if verdict.ViolationCount != 0 || len(verdict.LostCommits) != lostCount || verdict.LostCommits[0].Timestamp != last+1 {
				t.Errorf("verdict is %+v, expected no violation and %d lost commits after %d", verdict, lostCount, last)
			}
		})
	}
}

func TestLoadRefusesUsedNamespace(t *testing.T) {
	f := newFixture(t, "freight")
	if err := f.workload.Load(t.Context(), f.history, new(atomic.Uint64)); err == nil || !strings.Contains(err.Error(), "namespace") {
		t.Errorf("the second Load returned %v, expected an error about the namespace", err)
	}
}
