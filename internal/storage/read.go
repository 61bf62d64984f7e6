package storage

import (
	"bytes"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Result is the outcome of a point read.
type Result uint8

// The outcomes of a point read.
const (
	// Found means that the key exists.
	Found Result = iota
	// Absent means that the key does not exist.
	Absent
	// NeedsLoad means that the read must be repeated with a Load of the key.
	NeedsLoad
	// Expired means that the read timestamp is below the checkpoint timestamp.
	Expired
	// NotInteger means that the key exists and Add cannot operate on its value.
	NotInteger
)

func (result Result) String() string {
	return [...]string{"found", "absent", "needs load", "expired", "not an integer"}[result]
}

// rowState is a row at one timestamp. With isSum, sum replaces value, so that
// counters are not formatted and parsed for every Add.
type rowState struct {
	exists  bool
	isSum   bool
	value   []byte
	sum     int64
	version kv.Timestamp
}

func (state *rowState) add(amount int64, timestamp kv.Timestamp) {
	if !state.isSum {
		state.exists, state.isSum, state.sum = true, true, IntegerOrZero(state.value)
	}
	state.sum += amount
	state.version = max(state.version, timestamp)
}

func (state *rowState) getValue() []byte {
	if state.isSum {
		return kv.FormatInteger(state.sum)
	}
	return state.value
}

// Get reads key at a timestamp, which may be kv.MaxTimestamp. loaded may be nil.
// The value is immutable and stays valid. An absent key has version zero.
func (s *Store) Get(key []byte, at kv.Timestamp, loaded *Load) (value []byte, version kv.Timestamp, result Result) {
	if at < s.checkpointTimestamp {
		return nil, 0, Expired
	}
	state, ok := s.read(key, at, loaded)
	switch {
	case !ok:
		return nil, 0, NeedsLoad
	case !state.exists:
		return nil, 0, Absent
	default:
		return state.getValue(), state.version, Found
	}
}

// GetInteger reads key as an integer at the timestamp at, which must not be below the checkpoint. The latest
// value takes amortized constant time. An absent key reads as zero. loaded may be nil.
func (s *Store) GetInteger(key []byte, at kv.Timestamp, loaded *Load) (int64, Result) {
	state, ok := s.read(key, at, loaded)
	switch {
	case !ok:
		return 0, NeedsLoad
	case !state.exists:
		return 0, Absent
	case state.isSum:
		return state.sum, Found
	}
	if integer, ok := kv.ParseInteger(state.value); ok {
		return integer, Found
	}
	return 0, NotInteger
}

// read returns false if the result depends on a base row that is not in memory.
func (s *Store) read(key []byte, at kv.Timestamp, loaded *Load) (rowState, bool) {
	versions := s.getVersions()
	newest := versions.findNewest(key)
	if anchor := versions.findAnchor(newest, at); anchor != nil {
		return versions.foldAdds(versions.getState(anchor), newest, anchor, 0, at), true
	}
	state, ok := s.readBase(key, loaded)
	if !ok || newest == nil {
		return state, ok
	}
	// A cached row may already include the running checkpoint; its version tells.
	after := max(s.view.timestamp, state.version)
	if !newest.isSelfContained() {
		latest := versions.foldAdds(state, newest, nil, after, kv.MaxTimestamp)
		latest.add(0, 0)
		versions.setTotals(newest, latest.sum)
	}
	return versions.foldAdds(state, newest, nil, after, at), true
}

func (s *Store) readBase(key []byte, loaded *Load) (rowState, bool) {
	if loaded != nil && loaded.view == s.view {
		if index, ok := slices.BinarySearchFunc(loaded.keys, key, bytes.Compare); ok {
			return loaded.rows[index], true
		}
	}
	if state, ok := s.cache.get(key); ok {
		return state, true
	}
	return rowState{}, !s.view.MayContain(key)
}
