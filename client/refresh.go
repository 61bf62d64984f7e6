package client

import (
	"bytes"
	"errors"
	"slices"
)

// maxRefreshedKeyCount bounds the keys that each locking read reads again.
const maxRefreshedKeyCount = 64

// observations holds what an attempt has read, so that it can move to a newer
// read point at which those keys are unchanged.
type observations struct {
	keys [][]byte
	// values is parallel to keys. Only those of a provisional read have their Data.
	values           []Value
	provisionalCount int
	// isIncomplete is set by a scan, or by more than maxRefreshedKeyCount keys.
	isIncomplete bool
}

// readValues is reader.get. The first read may be provisional, and the second
// confirms it. A locking read also moves the read point, because a snapshot from
// before the grant would miss the write of the lock's previous owner.
func (t *Txn) readValues(keys [][]byte, lock lockRequest) (values []Value, err error) {
	t.readCount++
	if t.reader.provisional.isSet || lock.owner != 0 && t.reader.point.Timestamp != 0 && !t.observed.isIncomplete {
		values, err = t.readAndRefresh(keys, lock)
	} else {
		t.reader.provisional.isSet = t.mayBeProvisional && t.readCount == 1 && len(takeKeyChunk(keys)) == len(keys)
		if values, err = t.reader.get(t.ctx, keys, lock); err != nil {
			t.reader.provisional = provisionalState{}
		}
	}
	if err == nil && t.locks != nil {
		t.recordObservations(keys, values)
	} else if failure, _ := errors.AsType[*Error](err); lock.holdsLocks && failure != nil && failure.is(ErrConflict) && len(failure.Key) == 0 {
		t.locks.recordRefusal(keys[0])
		failure.Key = bytes.Clone(keys[0])
	}
	return values, err
}

func (t *Txn) recordObservations(keys [][]byte, values []Value) {
	observed, isProvisional := &t.observed, t.reader.provisional.isSet
	observed.isIncomplete = observed.isIncomplete || len(observed.keys)+len(keys) > maxRefreshedKeyCount
	if observed.isIncomplete && !isProvisional {
		return
	}
	for index, value := range values {
		kept := Value{Version: value.Version}
		if isProvisional {
			kept.Data = t.writes.arena.copy(value.Data)
			observed.provisionalCount++
		}
		observed.keys, observed.values = append(observed.keys, t.writes.arena.copy(keys[index])), append(observed.values, kept)
	}
}

// confirmReads replaces a provisional read point by a strict one.
func (t *Txn) confirmReads() *Error {
	if t.reader.provisional.isSet && t.confirmationFailure == nil {
		_, _ = t.readAndRefresh(nil, lockRequest{}) // Sets confirmationFailure.
	}
	return t.confirmationFailure
}

// readAndRefresh reads keys at a new, strict read point, which the transaction
// adopts if its earlier reads have the same values there.
func (t *Txn) readAndRefresh(keys [][]byte, lock lockRequest) ([]Value, error) {
	for _, key := range keys {
		if failure := checkKey(key); failure != nil {
			return nil, failure
		}
	}
	strict := reader{client: t.reader.client}
	values, err := strict.get(t.ctx, slices.Concat(keys, t.observed.keys), lock)
	if err == nil {
		err = t.observed.compareValues(values[len(keys):], strict.point.Timeline == t.reader.point.Timeline)
	}
	if err != nil {
		if t.reader.provisional.isSet {
			t.confirmationFailure, _ = errors.AsType[*Error](err)
		}
		return nil, err
	}
	t.reader = strict
	return values[:len(keys):len(keys)], nil
}

// compareValues returns a conflict unless current, which is parallel to o.keys, is what was observed.
func (o *observations) compareValues(current []Value, isSameTimeline bool) error {
	for index, value := range current {
		if index >= o.provisionalCount {
			// Within a timeline, a version identifies a committed value.
			value.Data = nil
		}
		if !isSameTimeline || !value.isEqual(o.values[index]) {
			return newStaleReadError(o.keys[index])
		}
	}
	return nil
}
