package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// A final error tells the caller to stop asking: an outcome is permanently unknown, or a timeline is abandoned. Only the
// current primary can know that. A lease does not prove it, because a promoted site serves reads and Resolve before
// that lease expires. A grant that was requested after the call arrived does: no arbiter grants one once a promotion has begun.

// finishWithFinalError sends err once the site has proved that it is the current primary.
func (s *services) finishWithFinalError(call *Call, err *pb.Error) {
	call.finalError = err
	switch {
	case call.ignoresLag:
		s.calls.finishCall(call, err)
	case err.Permanent && s.site.GetLeaseWaitMs() != 0:
		// The replaced primary may still report the commit.
		s.finishProvisionally(call, "the replaced primary's lease may not have expired")
	case s.lease.isLost():
		s.finishWithoutProof(call)
	default:
		// The fetch shows that this node has the site's timeline. A node that was behind abandons the call when it enters that.
		call.fetch = s.epochs.requestFetch()
		s.proofWaiters.schedule(&call.waitLink, call, s.env.Now())
	}
}

// finishWithOutcomeError sends the error of a transaction's outcome, which may be final.
func (s *services) finishWithOutcomeError(call *Call, err *pb.Error) {
	if err.Permanent {
		s.finishWithFinalError(call, err)
	} else {
		s.calls.finishCall(call, err)
	}
}

// resumeProofWaiters follows each fetch and each grant.
func (s *services) resumeProofWaiters() {
	for s.proofWaiters.Len() > 0 {
		call := s.proofWaiters.peekFront()
		if !s.epochs.isServed(call.fetch) || !s.lease.isRequestedAfter(call.arrivalTime) {
			return
		}
		s.calls.finishCall(call, call.finalError)
	}
}

func (s *services) expireProofWaiters() {
	for call := s.proofWaiters.popExpired(s.env.Now()); call != nil; call = s.proofWaiters.popExpired(s.env.Now()) {
		s.finishWithoutProof(call)
	}
}

func (s *services) finishWithoutProof(call *Call) {
	s.finishProvisionally(call, "no arbiter confirms that it is still the primary")
}

// finishProvisionally replaces call.finalError with an error after which the caller asks again.
func (s *services) finishProvisionally(call *Call, reason string) {
	err := newError(pb.Error_WRONG_SITE, "site %q lacks the request's timeline or outcome, and %s", s.site.Site, reason)
	if call.finalError.Permanent {
		err.Code, err.NotPrepared = pb.Error_OUTCOME_UNKNOWN, call.finalError.NotPrepared
	}
	s.calls.finishCall(call, err)
}
