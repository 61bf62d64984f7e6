// Package recorder runs a small, contended workload through the public API, and
// records every operation for package checker.
//
// Writes go to groups of objects. A group takes a bounded number of writes, which
// keeps values short and the check linear. Most writes go to the newest group.
// The others go to old groups, whose rows have reached the disk.
package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

const (
	// sessionCount is the number of concurrent operations on the primary.
	sessionCount = 16
	// A new group starts after hotSlotCount writes. Its other slots are for later.
	hotSlotCount    = 20
	oldGroupPercent = 25
	// operationTimeout exceeds the time that a node failure takes, so that most outcomes are definite.
	operationTimeout = 6 * time.Second
	// errorBackoff keeps a refusing site from filling the history.
	errorBackoff = 50 * time.Millisecond
)

// Recorder runs the workload. It is safe for concurrent use.
type Recorder struct {
	keyspace
	database *client.Client
	start    time.Time

	mutex      sync.Mutex
	operations []checker.Operation
	// groups holds the operation in each used slot of each group.
	groups [][]checker.OperationID
}

// New returns a Recorder whose clock starts now. Its keys start with namespace, which must be unused.
func New(database *client.Client, namespace string) *Recorder {
	return &Recorder{keyspace: keyspace(namespace), database: database, start: time.Now(), groups: make([][]checker.OperationID, 1)}
}

// ConvertTime returns t on the clock of the history.
func (r *Recorder) ConvertTime(t time.Time) time.Duration { return t.Sub(r.start) }

// Run offers up to rate operations per second through the client, and reads the
// standby. It also keeps sending to each of nodes whatever its state, as a client
// without failover would. When stop is closed, Run finishes its operations and returns.
func (r *Recorder) Run(ctx context.Context, stop <-chan struct{}, rate float64, nodes []pb.KeyValueClient) {
	var sessions sync.WaitGroup
	interval := time.Duration(sessionCount / rate * float64(time.Second))
	startSession := func(interval time.Duration, run func(context.Context) error) {
		sessions.Go(func() { repeatOperation(ctx, stop, interval, run) })
	}
	for range sessionCount {
		startSession(interval, r.runClientOperation)
	}
	for _, node := range nodes {
		startSession(interval/2, func(ctx context.Context) error { return r.runNodeOperation(ctx, node) })
	}
	startSession(interval/2, (&standbyReader{recorder: r}).readFrontier)
	sessions.Wait()
}

// repeatOperation calls run after random pauses whose mean is interval.
func repeatOperation(ctx context.Context, stop <-chan struct{}, interval time.Duration, run func(context.Context) error) {
	for pause := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-stop:
			return
		case <-time.After(pause + time.Duration(rand.ExpFloat64()*float64(interval))):
		}
		operationContext, cancel := context.WithTimeout(ctx, operationTimeout)
		if pause = 0; run(operationContext) != nil {
			pause = errorBackoff
		}
		cancel()
	}
}

func (r *Recorder) getTime() time.Duration { return time.Since(r.start) }

// writeSlot is a write's position in the history and in its group.
type writeSlot struct {
	id           checker.OperationID
	group, index int
	start        time.Duration
}

func (r *Recorder) beginWrite() writeSlot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.groups[len(r.groups)-1]) >= hotSlotCount {
		r.groups = append(r.groups, nil)
	}
	group := r.selectGroup()
	if len(r.groups[group]) == slotCount {
		group = len(r.groups) - 1
	}
	slot := writeSlot{id: checker.OperationID(len(r.operations)), group: group, index: len(r.groups[group]), start: r.getTime()}
	r.operations, r.groups[group] = append(r.operations, checker.Operation{}), append(r.groups[group], slot.id)
	return slot
}

// selectGroup needs r.mutex.
func (r *Recorder) selectGroup() int {
	if rand.IntN(100) < oldGroupPercent {
		return rand.IntN(len(r.groups))
	}
	return len(r.groups) - 1
}

// finishWrite records the last attempt of a write, and returns err.
func (r *Recorder) finishWrite(slot writeSlot, last *attempt, result client.Result, err error) error {
	operation := checker.Operation{
		Interval: checker.Interval{Start: slot.start, End: r.getTime()}, Outcome: checker.Aborted,
		Timeline: uint64(result.Timeline), TransactionID: result.TransactionID.String(), Reads: last.reads, Writes: last.writes,
	}
	if err == nil {
		operation.Outcome = checker.Committed
	} else if errors.Is(err, client.ErrOutcomeUnknown) {
		operation.Outcome = checker.Unknown
	}
	for _, mutation := range last.mutations {
		operation.Keys = append(operation.Keys, string(mutation.Key))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations[slot.id] = operation
	return err
}

// addRead records a successful read-only operation that has just ended.
func (r *Recorder) addRead(start time.Duration, operation checker.Operation) {
	operation.Interval, operation.Outcome = checker.Interval{Start: start, End: r.getTime()}, checker.Committed
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
}

func (r *Recorder) countGroups() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.groups)
}

func (r *Recorder) decodeValue(object checker.Object, value []byte) checker.Read {
	if object.Index < firstDebit {
		return checker.Read{Object: object, Writers: decodeList(value)}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return checker.Read{Object: object, Writers: decodeAccount(object, value, r.groups[object.Group])}
}

// BuildHistory reads the final state of both sites, and returns it with the
// operations. Run must have returned, and both sites must be available.
func (r *Recorder) BuildHistory(ctx context.Context) (history *checker.History, err error) {
	history = &checker.History{Operations: r.operations}
	var latest client.Timestamp
	if history.FinalPrimary, latest, err = r.readAllGroups(ctx, r.database.View); err != nil {
		return nil, err
	}
	if _, err := r.database.WaitForStandby(ctx, client.Result{CommitTimestamp: latest}); err != nil {
		return nil, err
	}
	history.FinalStandby, _, err = r.readAllGroups(ctx, r.database.ViewStandby)
	return history, err
}

// readAllGroups also returns the highest timestamp that it read at.
func (r *Recorder) readAllGroups(ctx context.Context, view viewFunc) ([]checker.Read, client.Timestamp, error) {
	reads, timestamps := make([][]checker.Read, len(r.groups)), make([]client.Timestamp, len(r.groups))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(sessionCount)
	for group := range reads {
		readers.Go(func() (err error) {
			var point client.ReadPoint
			reads[group], point, err = r.viewObjects(ctx, view, listObjects(group, objectCount))
			timestamps[group] = point.Timestamp
			return err
		})
	}
	err := readers.Wait()
	return slices.Concat(reads...), slices.Max(timestamps), err
}
