package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Txn is one attempt of a transaction. Reads observe one snapshot and the
// transaction's own earlier writes. Writes are buffered until the commit and copy
// their arguments.
//
// The first error, of a read or a write, fails every later read and the attempt
// itself, even if the function ignores it. A Txn is not safe for concurrent use,
// and is valid only until the function returns.
type Txn struct {
	*attempt
	// oneKey saves Get an allocation.
	oneKey [1][]byte
}

// attempt is the state of a Txn. An Update reuses its memory, so the Txn is detached from it when the function returns.
type attempt struct {
	ctx    context.Context
	reader reader
	// locks is nil in a read-only transaction, which records no reads either.
	locks *advisoryLocks

	writes     OneShot
	writeIndex writeIndex
	readKeys   [][]byte
	// readArena stores readKeys. That of writes would not do, because a Handler can reset it.
	readArena  arena
	readRanges []*scannedRange
	// failure is the first failed read.
	failure *Error

	observed   observations
	prefetched prefetchedRows
	// grantTime is when the attempt last got locks.
	grantTime time.Time
	// hasOwnReadPoint means that the function itself, and not only the locks of its range deletes, has used a snapshot.
	hasOwnReadPoint bool
	// hasUnconfirmedRows means that a read has skipped its wait for the standby.
	hasUnconfirmedRows bool
	// isUploadSlow means that those locks, and their snapshot, would not outlast the upload of the commit.
	isUploadSlow bool
}

// scannedRange is the part of a scan's range that the caller has observed.
type scannedRange struct {
	bounds, requested *pb.KeyRange
	direction         kv.Direction
	// lastKey is the last key returned. It bounds the range unless the scan is complete.
	lastKey  []byte
	complete bool
}

// run calls fn. It returns the failure if a new attempt may succeed, and
// otherwise the error that ends the transaction, if any.
func (a *attempt) run(fn func(*Txn) error) (*Error, error) {
	t := &Txn{attempt: a}
	defer func() { t.attempt = finishedAttempt }()
	err := fn(t)
	a.hasOwnReadPoint = a.reader.point.Timestamp != 0
	if err == nil && t.getFailure() == nil && hasRangeDelete(t.writes.mutations) && (a.hasOwnReadPoint || !a.isUploadSlow) {
		t.prepareRangeDeletes()
	}
	failure := t.getFailure()
	if failure != nil && (failure.is(ErrConflict) || failure.is(ErrSnapshotExpired)) {
		return failure, nil
	}
	if err != nil {
		return nil, err
	}
	return nil, failure.asError()
}

var errTxnFinished = newError(ErrClosed, "the Txn was used after its function returned")

// finishedAttempt is never modified, because it has failed.
var finishedAttempt = &attempt{locks: &advisoryLocks{}, failure: errTxnFinished, writes: OneShot{failure: errTxnFinished}}

// reset empties a. It keeps the memory, unless that is large or a scan's iterator may refer to it.
func (a *attempt) reset() {
	const maxKeptBytes = 16 << 10
	if a.observed.isIncomplete || max(cap(a.writes.arena), cap(a.readArena), a.writes.byteCount) > maxKeptBytes {
		*a = attempt{}
		return
	}
	a.writes.Reset()
	clear(a.observed.values)
	*a = attempt{writes: a.writes, readKeys: a.readKeys[:0], readArena: a.readArena[:0], observed: observations{values: a.observed.values[:0]}}
}

func (t *Txn) getFailure() *Error {
	switch {
	case t.failure != nil:
		return t.failure
	case t.writes.failure != nil:
		return t.writes.failure
	case t.locks == nil && len(t.writes.mutations) > 0:
		return newError(ErrInvalidArgument, "a read-only transaction cannot write")
	}
	return nil
}

// fail records err, which is an *Error, and returns it.
func (t *Txn) fail(err error) error {
	if t.failure == nil {
		t.failure, _ = errors.AsType[*Error](err)
	}
	return err
}

// ReadPoint returns the snapshot of the transaction's reads. It is zero before the
// first read. In an Update, a later read may advance it, and until the second read
// it is an upper bound: a new shard leader may have committed a concurrent write below it.
//
// After only one read of an Update it may take a round trip, whose failure fails the attempt. It is then a lower bound.
func (t *Txn) ReadPoint() ReadPoint {
	if t.reader.binding.GetPendingFetch() != 0 && t.failure == nil {
		t.failure = t.reader.begin(t.ctx)
	}
	return t.reader.point
}

// Get reads key.
func (t *Txn) Get(key []byte) (Value, error) {
	t.oneKey[0] = key
	return getFirstValue(t.get(t.oneKey[:], false))
}

// GetMany reads keys in one round trip. The values are in the order of keys.
func (t *Txn) GetMany(keys [][]byte) ([]Value, error) { return t.get(keys, false) }

// GetForUpdate is Get after queueing for an advisory lock on key, so that the
// writers of a hot row queue instead of conflicting. The transaction's
// snapshot moves to after the grant, unless it has scanned or read more than 64
// keys.
//
// Keys may be locked in any order, and older transactions go first. While it is
// queued, a transaction releases its other locks. If one of those rows changes
// meanwhile, the function runs again with all of them locked.
//
// A queue that would take over 2 seconds, or half the time to the context's
// deadline, is not joined: the request is retried, and may fail with ErrThrottled.
func (t *Txn) GetForUpdate(key []byte) (Value, error) {
	return getFirstValue(t.GetManyForUpdate([][]byte{key}))
}

// GetManyForUpdate is GetForUpdate for all of keys in one round trip, so a hot row
// among them is locked for a shorter time. The values are in the order of keys.
func (t *Txn) GetManyForUpdate(keys [][]byte) ([]Value, error) {
	if t.locks == nil {
		return nil, t.fail(newError(ErrInvalidArgument, "a read-only transaction cannot call GetForUpdate or GetManyForUpdate"))
	}
	return t.get(keys, true)
}

// Put sets key to value.
func (t *Txn) Put(key, value []byte) { t.writes.Put(key, value) }

// Delete removes key. An absent key is not an error.
func (t *Txn) Delete(key []byte) { t.writes.Delete(key) }

// Add adds amount to the value of key, a 64-bit integer in decimal. An absent key
// counts as zero. Concurrent Adds do not conflict, unless the transaction also reads key.
func (t *Txn) Add(key []byte, amount int64) { t.writes.Add(key, amount) }

// AddBounded is Add, and fails the commit with ErrConditionFailed unless the
// result is in [minimum, maximum].
func (t *Txn) AddBounded(key []byte, amount, minimum, maximum int64) {
	t.writes.AddBounded(key, amount, minimum, maximum)
}

func (t *Txn) get(keys [][]byte, lock bool) ([]Value, error) {
	if failure := t.getFailure(); failure != nil {
		return nil, failure
	}
	if len(t.writes.mutations) == 0 {
		return t.fetch(keys, lock)
	}
	t.writeIndex.update(t.writes.mutations, t.reader.client.shardCount)
	storedKeys := slices.DeleteFunc(slices.Clone(keys), t.writeIndex.isOverwritten)
	storedValues, err := t.fetch(storedKeys, lock)
	if err != nil {
		return nil, err
	}
	values := make([]Value, len(keys))
	for index, key := range keys {
		if !t.writeIndex.isOverwritten(key) {
			values[index], storedValues = storedValues[0], storedValues[1:]
		}
		if values[index], err = applyMutations(values[index], t.writeIndex.listMutations(key)); err != nil {
			return nil, t.fail(err)
		}
	}
	return values, nil
}

// fetch reads keys from the snapshot and adds them to the read set.
func (t *Txn) fetch(keys [][]byte, lock bool) ([]Value, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	values, err := t.readValues(keys, lock)
	if err != nil {
		return nil, t.fail(err)
	}
	if t.locks != nil {
		for index, key := range keys {
			t.recordRead(key, values[index])
		}
	}
	return values, nil
}

// Scan iterates over keyRange in key order. An error is the last element.
// The rows include the writes made before the iteration started.
//
// The commit fails, and is retried, if another transaction has inserted, changed
// or deleted a key in the part of the range that the iteration covered.
func (t *Txn) Scan(keyRange Range) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		err := t.getFailure().asError()
		if err == nil {
			err = t.prepareScan()
		}
		if err != nil {
			yield(Row{}, err)
			return
		}
		scanned := t.trackScan(keyRange)
		t.writeIndex.update(t.writes.mutations, t.reader.client.shardCount)
		writes := t.writeIndex.listRange(keyRange, t.reader.client)
		stored, rowCount := t.writeIndex.deleted.filterRows(t.reader.scan(t.ctx, keyRange)), 0
		for row, err := range mergeWrites(stored, writes, keyRange.getDirection()) {
			if err != nil {
				yield(Row{}, t.fail(err))
				return
			}
			scanned.lastKey = append(scanned.lastKey[:0], row.Key...)
			if rowCount++; !yield(row, nil) || rowCount == keyRange.Limit {
				return
			}
			if t.attempt == finishedAttempt {
				// A pull iterator has outlived the function, and another transaction may have its reader by now.
				yield(Row{}, errTxnFinished)
				return
			}
		}
		scanned.complete = true
	}
}

func (t *Txn) prepareScan() error {
	t.observed.isIncomplete = true
	if err := t.acquireLockSet(); err != nil {
		return t.fail(err)
	}
	return nil
}

func (t *Txn) trackScan(keyRange Range) *scannedRange {
	scanned := &scannedRange{}
	if t.locks != nil && !keyRange.isEmpty() {
		scanned.bounds = keyRange.toProto()
		scanned.requested, scanned.direction = scanned.bounds, keyRange.getDirection()
		t.readRanges = append(t.readRanges, scanned)
	}
	return scanned
}

// buildCommitRequest fills request, and returns the size of its keys and values.
func (a *attempt) buildCommitRequest(request *pb.CommitRequest) (int, *Error) {
	a.readKeys = sortUniqueKeys(a.readKeys)
	*request = pb.CommitRequest{ReadKeys: a.readKeys, Conditions: a.writes.conditions, Mutations: a.writes.mutations, LockOwner: a.locks.owner}
	request.Durability = a.writes.durability
	byteCount := a.writes.byteCount
	for _, key := range a.readKeys {
		byteCount += len(key)
	}
	for _, scanned := range a.readRanges {
		if !scanned.complete {
			scanned.bounds, _ = splitKeyRange(scanned.requested, scanned.direction, scanned.direction.GetBoundAfter(scanned.lastKey))
		}
		request.ReadRanges = append(request.ReadRanges, scanned.bounds)
		byteCount += len(scanned.bounds.Start) + len(scanned.bounds.End)
	}
	return byteCount, checkTransactionSize(len(request.ReadKeys)+len(request.ReadRanges), byteCount)
}
