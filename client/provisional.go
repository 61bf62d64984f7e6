package client

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// provisionalState tells whether a read point may be stale. A commit validates
// the reads at such a point; every other use of them needs a confirmation, which
// is a strict read that finds the same values.
type provisionalState struct {
	isSet      bool
	fetchToken uint64
	dependency *pb.LogDependency
}

func newProvisionalState(point *pb.ReadPoint) provisionalState {
	return provisionalState{isSet: point.GetProvisional(), fetchToken: point.GetFetchToken(), dependency: point.GetDependency()}
}

func (state provisionalState) fillReadPoint(point *pb.ReadPoint) {
	point.Provisional, point.FetchToken, point.Dependency = state.isSet, state.fetchToken, state.dependency
}

// isEqual compares the data too: after a leader change or a failover, another
// write may have the version of one that a provisional read has returned.
func (v Value) isEqual(other Value) bool {
	return v.Version == other.Version && bytes.Equal(v.Data, other.Data)
}

// maxPredictorScore is about twice the number of attempts after which a
// confirmationPredictor follows a change of the workload.
const maxPredictorScore = 64

// confirmationPredictor is a saturating counter of the attempts that needed a
// confirmation, or would have, minus those that did not.
type confirmationPredictor struct{ score atomic.Int32 }

func (p *confirmationPredictor) recordAttempt(needsConfirmation bool) {
	switch score := p.score.Load(); {
	case needsConfirmation && score < maxPredictorScore:
		p.score.Add(1)
	case !needsConfirmation && score > 0:
		p.score.Add(-1)
	}
}

func (c *Client) prefersProvisionalReads() bool {
	return !c.config.DisableProvisionalReads && c.predictor.score.Load() < maxPredictorScore/2
}

// dependsOnReads reports whether e refuses a commit for its content, which a stale read may have determined.
func (e *Error) dependsOnReads() bool {
	return e.is(ErrConditionFailed) || e.is(ErrInvalidArgument) || e.is(ErrLimitExceeded) || e.is(ErrPermissionDenied)
}

func newStaleReadError(key []byte) *Error {
	failure := newError(ErrConflict, "the key changed after the transaction's first read")
	failure.Key = bytes.Clone(key)
	return failure
}

// readValues is reader.get. The first read may be provisional, and the second confirms it.
func (t *Txn) readValues(keys [][]byte, lockOwner uint64) ([]Value, error) {
	t.readCount++
	if t.reader.provisional.isSet {
		return t.readAndConfirm(keys, lockOwner)
	}
	t.reader.provisional.isSet = t.mayBeProvisional && t.readCount == 1 && len(takeKeyChunk(keys)) == len(keys)
	values, err := t.reader.get(t.ctx, keys, lockOwner)
	if err != nil {
		t.reader.provisional = provisionalState{}
	}
	if t.reader.provisional.isSet {
		for index, value := range values {
			t.provisionalKeys = append(t.provisionalKeys, t.writes.arena.copy(keys[index]))
			value.Data = t.writes.arena.copy(value.Data)
			t.provisionalValues = append(t.provisionalValues, value)
		}
	}
	return values, err
}

// confirmReads replaces a provisional read point by a strict one.
func (t *Txn) confirmReads() *Error {
	if t.reader.provisional.isSet && t.confirmationFailure == nil {
		_, _ = t.readAndConfirm(nil, 0) // Sets confirmationFailure.
	}
	return t.confirmationFailure
}

// readAndConfirm reads keys at a new, strict read point, which the transaction
// adopts if the keys of its provisional read have the same values there.
func (t *Txn) readAndConfirm(keys [][]byte, lockOwner uint64) ([]Value, error) {
	for _, key := range keys {
		if failure := checkKey(key); failure != nil {
			return nil, failure
		}
	}
	strict := reader{client: t.reader.client}
	var values []Value
	var err error
	if lockOwner == 0 {
		values, err = strict.get(t.ctx, slices.Concat(keys, t.provisionalKeys), 0)
	} else if values, err = strict.get(t.ctx, keys, lockOwner); err == nil {
		// A separate request, because lockOwner applies to all keys of one.
		var current []Value
		current, err = strict.get(t.ctx, t.provisionalKeys, 0)
		values = append(values, current...)
	}
	if err == nil {
		err = t.compareValues(values[len(keys):])
	}
	if err != nil {
		t.confirmationFailure, _ = errors.AsType[*Error](err)
		return nil, err
	}
	t.reader = strict
	return values[:len(keys):len(keys)], nil
}

func (t *Txn) compareValues(current []Value) error {
	for index, value := range current {
		if !value.isEqual(t.provisionalValues[index]) {
			return newStaleReadError(t.provisionalKeys[index])
		}
	}
	return nil
}
