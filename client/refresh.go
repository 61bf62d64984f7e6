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
	// values is parallel to keys. Only those of a snapshot with pending writes have their Data.
	values []Value
	// isIncomplete is set by a scan, or by more than maxRefreshedKeyCount keys.
	isIncomplete bool
}

// readValues is reader.get. A locking read also moves the read point, because a
// snapshot from before the grant would miss the write of the lock's previous owner.
func (t *Txn) readValues(keys [][]byte, lock lockRequest) (values []Value, err error) {
	if lock.owner != 0 && t.reader.point.Timestamp != 0 && !t.observed.isIncomplete {
		values, err = t.readAndRefresh(keys, lock)
	} else {
		values, err = t.reader.get(t.ctx, keys, lock)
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
	observed := &t.observed
	observed.isIncomplete = observed.isIncomplete || len(observed.keys)+len(keys) > maxRefreshedKeyCount
	if observed.isIncomplete {
		return
	}
	for index, value := range values {
		kept := Value{Version: value.Version}
		if t.reader.binding.GetHasPendingWrites() {
			// A later leader may give the version of a lost write to another write.
			kept.Data = append([]byte{}, value.Data...)
		}
		observed.keys, observed.values = append(observed.keys, t.writes.arena.copy(keys[index])), append(observed.values, kept)
	}
}

// readAndRefresh reads keys at a new read point, which the transaction adopts if
// its earlier reads have the same values there.
func (t *Txn) readAndRefresh(keys [][]byte, lock lockRequest) ([]Value, error) {
	refreshed := reader{client: t.reader.client, mayBind: true}
	values, err := refreshed.get(t.ctx, slices.Concat(keys, t.observed.keys), lock)
	if err != nil {
		return nil, err
	}
	if err := t.observed.compareValues(values[len(keys):], refreshed.point.Timeline == t.reader.point.Timeline); err != nil {
		return nil, err
	}
	t.reader = refreshed
	return values[:len(keys):len(keys)], nil
}

// compareValues returns a conflict unless current, which is parallel to o.keys, is what was observed.
func (o *observations) compareValues(current []Value, isSameTimeline bool) error {
	for index, observed := range o.values {
		// Within a timeline, a version identifies a committed value.
		isEqual := current[index].Version == observed.Version && (observed.Data == nil || bytes.Equal(current[index].Data, observed.Data))
		if !isSameTimeline || !isEqual {
			failure := newError(ErrConflict, "the key changed after the transaction read it")
			failure.Key = bytes.Clone(o.keys[index])
			return failure
		}
	}
	return nil
}
