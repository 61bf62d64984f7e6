package client

import (
	"bytes"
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
