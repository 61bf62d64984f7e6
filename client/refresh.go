package client

import (
	"bytes"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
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

// prefetchedRows holds the rows of the lock set that a locking read has returned without being asked for them.
type prefetchedRows struct {
	keys    [][]byte
	values  []Value
	indexes keyIndexes
}

// findValues returns false unless all of keys are prefetched.
func (p *prefetchedRows) findValues(keys [][]byte) (values []Value, found bool) {
	if p.indexes == nil && len(p.keys) > maxSearchedKeyCount {
		p.indexes = newKeyIndexes(p.keys)
	}
	for _, key := range keys {
		index := p.indexes.findKey(p.keys, key)
		if index < 0 {
			return nil, false
		}
		value := p.values[index]
		value.Data = bytes.Clone(value.Data)
		values = append(values, value)
	}
	return values, true
}

// readValues returns the values of keys at the transaction's read point, which a locking read may move.
func (t *Txn) readValues(keys [][]byte, lock bool) ([]Value, error) {
	if !lock {
		if err := t.acquireLockSet(); err != nil {
			return nil, err
		}
	}
	if values, found := t.prefetched.findValues(keys); found {
		return values, nil
	}
	if lock {
		return t.lockAndRead(keys)
	}
	return t.reader.get(t.ctx, keys, lockRequest{})
}

// acquireLockSet locks the keys and ranges of earlier attempts before the first read, so that the snapshot is taken after the grant.
func (t *Txn) acquireLockSet() error {
	if t.locks == nil || len(t.locks.lockSet)+len(t.locks.ranges) == 0 || t.reader.point.Timestamp != 0 {
		return nil
	}
	_, err := t.lockAndRead(nil)
	return err
}

// lockAndRead locks and reads keys together with the lock set. A snapshot from before
// the grant would miss the write of a lock's previous owner, so it reads at a new
// read point. The transaction adopts that if its earlier reads have the same values there.
func (t *Txn) lockAndRead(keys [][]byte) ([]Value, error) {
	if failure := checkKeys(keys); failure != nil {
		return nil, failure
	}
	requested, source := t.locks.recordRequest(keys), t.reader
	lock, isRefresh := lockRequest{locks: t.locks, keyCount: len(requested)}, source.point.Timestamp != 0 && !t.observed.isIncomplete
	if isRefresh {
		// The timestamp of a direct read may be below commits that were acknowledged before the transaction began.
		if source.binding.GetPendingFetch() == 0 {
			lock.previousPoint = &pb.ReadPoint{Timestamp: uint64(source.point.Timestamp), Timeline: uint64(source.point.Timeline)}
		}
		requested, source = appendMissingKeys(requested, t.observed.keys), reader{client: source.client, locks: t.locks, mayBind: true, hasUnconfirmedRows: source.hasUnconfirmedRows}
	}
	values, err := source.get(t.ctx, requested, lock)
	if err != nil {
		return nil, err
	}
	if t.grantTime = time.Now(); isRefresh {
		if key := t.observed.findChangedKey(requested, values, source.point.Timeline == t.reader.point.Timeline); key != nil {
			// A locked key changes if the node has released it for a wait. All locks are held again now.
			return nil, &Error{
				Kind: ErrConflict, Message: "the key changed after the transaction read it", Key: bytes.Clone(key),
				keepsLocks: findKey(requested[:lock.keyCount], key) >= 0,
			}
		}
	}
	t.reader, t.prefetched = source, prefetchedRows{keys: requested[len(keys):lock.keyCount], values: values[len(keys):lock.keyCount]}
	return values[:len(keys):len(keys)], nil
}

// recordRead adds key to the read set.
func (a *attempt) recordRead(key []byte, value Value) {
	a.readKeys = append(a.readKeys, a.readArena.copy(key))
	observed := &a.observed
	if observed.isIncomplete = observed.isIncomplete || len(a.readKeys) > maxRefreshedKeyCount; observed.isIncomplete {
		return
	}
	kept := Value{Version: value.Version}
	if a.reader.binding.GetHasPendingWrites() {
		// A later leader may give the version of a lost write to another write.
		kept.Data = append([]byte{}, value.Data...)
	}
	observed.keys, observed.values = a.readKeys, append(observed.values, kept)
}

// findChangedKey returns an observed key whose value is not the one in current, which is parallel to keys, or nil.
func (o *observations) findChangedKey(keys [][]byte, current []Value, isSameTimeline bool) []byte {
	for index, observed := range o.values {
		value := current[findKey(keys, o.keys[index])]
		// Within a timeline, a version identifies a committed value.
		if !isSameTimeline || value.Version != observed.Version || observed.Data != nil && !bytes.Equal(value.Data, observed.Data) {
			return o.keys[index]
		}
	}
	return nil
}
