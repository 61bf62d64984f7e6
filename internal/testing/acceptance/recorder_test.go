package acceptance

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// errCancelledByFunction is what a transaction's function returns to write nothing.
var errCancelledByFunction = errors.New("cancelled by the transaction's function")

// recorder collects the operations of all clients. It is safe for concurrent use.
type recorder struct {
	startTime time.Time

	mutex             sync.Mutex
	operations        []history.Operation
	acknowledgedCount int
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) getAcknowledgedCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.acknowledgedCount
}

// finishOperation adds the answer to operation and stores it.
func (r *recorder) finishOperation(ctx context.Context, operation *history.Operation, result client.Result, err error) {
	operation.End = r.getTime()
	deadline, _ := ctx.Deadline()
	operation.IsTimedOut = ctx.Err() != nil || time.Now().After(deadline)
	operation.Outcome = classifyError(err)
	operation.TransactionID = result.TransactionID.String()
	operation.IsConfirmed = result.Durability == client.DurabilityStandby
	if err == nil {
		operation.Commit = history.Position{Timeline: history.TimelineID(result.Timeline), Timestamp: history.Timestamp(result.CommitTimestamp)}
	} else {
		operation.Error = err.Error()
	}
	if detail, ok := errors.AsType[*client.Error](err); ok {
		operation.FailedKey, operation.TransactionID = string(detail.Key), detail.TransactionID.String()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, *operation)
	if operation.Commit.Timestamp != 0 {
		r.acknowledgedCount++
	}
}

func convertToResult(commit history.Position) client.Result {
	return client.Result{CommitTimestamp: client.Timestamp(commit.Timestamp), Timeline: client.TimelineID(commit.Timeline)}
}

func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Succeeded
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.Unknown
	case errors.Is(err, client.ErrConditionFailed):
		return history.ConditionFailed
	}
	for _, kind := range []error{client.ErrConflict, client.ErrThrottled, client.ErrUnavailable, client.ErrSnapshotExpired, errCancelledByFunction} {
		if errors.Is(err, kind) {
			return history.Refused
		}
	}
	return history.UnexpectedError
}

// writer is the part of client.Txn and client.OneShot that buffers mutations.
type writer interface {
	Put(key, value []byte)
	Delete(key []byte)
	Add(key []byte, amount int64)
	AddBounded(key []byte, amount, minimum, maximum int64)
}

// reader is the part of client.Txn that a snapshot also has.
type reader interface {
	GetMany(keys [][]byte) ([]client.Value, error)
	Scan(keyRange client.Range) iter.Seq2[client.Row, error]
	ReadPoint() client.ReadPoint
}

type snapshotReader struct {
	*client.Snapshot
	ctx context.Context
}

func (s snapshotReader) GetMany(keys [][]byte) ([]client.Value, error) {
	return s.Snapshot.GetMany(s.ctx, keys)
}

func (s snapshotReader) Scan(keyRange client.Range) iter.Seq2[client.Row, error] {
	return s.Snapshot.Scan(s.ctx, keyRange)
}

// attempt passes the calls of one attempt to the client, and records them.
type attempt struct {
	history.Attempt
	id     int64
	reader reader
	writer writer
}

func (a *attempt) recordRead(startKey, endKey string, rows []history.Row) {
	a.Reads = append(a.Reads, history.Read{StartKey: startKey, EndKey: endKey, Rows: rows, MutationCount: len(a.Mutations)})
	if a.reader != nil {
		point := a.reader.ReadPoint()
		a.ReadPoint = history.Position{Timeline: history.TimelineID(point.Timeline), Timestamp: history.Timestamp(point.Timestamp)}
	}
}

func (a *attempt) recordValue(key string, value client.Value) {
	var rows []history.Row
	if value.Found {
		rows = []history.Row{{Key: key, Value: string(value.Data), Version: history.Timestamp(value.Version)}}
	}
	a.recordRead(key, key+"\x00", rows)
}

// readKey reads key with get, which is Get or GetForUpdate.
func (a *attempt) readKey(key string, get func([]byte) (client.Value, error)) (client.Value, error) {
	value, err := get([]byte(key))
	if err == nil {
		a.recordValue(key, value)
	}
	return value, err
}

func (a *attempt) readKeys(keys ...string) error { return a.readKeysWith(a.reader.GetMany, keys) }

// readKeysWith reads keys with get, which is GetMany or GetManyForUpdate.
func (a *attempt) readKeysWith(get func([][]byte) ([]client.Value, error), keys []string) error {
	arguments := make([][]byte, len(keys))
	for index, key := range keys {
		arguments[index] = []byte(key)
	}
	values, err := get(arguments)
	if err != nil {
		return err
	}
	for index, key := range keys {
		a.recordValue(key, values[index])
	}
	return nil
}

// scanRange records the part of keyRange that the scan covered, even if it then failed. The rows ascend in both directions.
func (a *attempt) scanRange(keyRange client.Range) ([]history.Row, error) {
	rows, err := collectRows(a.reader.Scan(keyRange))
	if keyRange.Reverse {
		slices.Reverse(rows)
	}
	startKey, endKey := string(keyRange.Start), string(keyRange.End)
	switch hasEndedEarly := len(rows) > 0 && (err != nil || len(rows) == keyRange.Limit); {
	case hasEndedEarly && keyRange.Reverse:
		startKey = rows[0].Key
	case hasEndedEarly:
		endKey = rows[len(rows)-1].Key + "\x00"
	}
	if err == nil || len(rows) > 0 {
		a.recordRead(startKey, endKey, rows)
	}
	return rows, err
}

func collectRows(scan iter.Seq2[client.Row, error]) ([]history.Row, error) {
	var rows []history.Row
	for row, err := range scan {
		if err != nil {
			return rows, err
		}
		rows = append(rows, history.Row{Key: string(row.Key), Value: string(row.Value), Version: history.Timestamp(row.Version)})
	}
	return rows, nil
}

// mutate ignores a second mutation of a key, which package history does not model.
func (a *attempt) mutate(mutation history.Mutation) {
	for _, earlier := range a.Mutations {
		if earlier.Key == mutation.Key {
			return
		}
	}
	a.Mutations = append(a.Mutations, mutation)
	switch key := []byte(mutation.Key); {
	case mutation.Kind == history.Put:
		a.writer.Put(key, []byte(mutation.Value))
	case mutation.Kind == history.Delete:
		a.writer.Delete(key)
	case mutation.IsBounded:
		a.writer.AddBounded(key, mutation.Amount, 0, maxBalance)
	default:
		a.writer.Add(key, mutation.Amount)
	}
}

func (a *attempt) require(transaction *client.OneShot, condition history.Condition) {
	a.Conditions = append(a.Conditions, condition)
	switch key := []byte(condition.Key); condition.Kind {
	case history.RequireAbsent:
		transaction.RequireAbsent(key)
	case history.RequirePresent:
		transaction.RequirePresent(key)
	case history.RequireValue:
		transaction.RequireValue(key, []byte(condition.Value))
	case history.RequireVersion:
		transaction.RequireVersion(key, client.Timestamp(condition.Version))
	}
}
