package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// repeatableCommit is the sink of a commit that its caller may have sent before. The
// error of a call says only that this call wrote nothing. So unless the shards have
// given the verdict, the transaction is resolved before the caller gets an answer.
type repeatableCommit struct {
	site      *siteView
	admission *admissionControl
	// followUps has the calls that the gateway submits at its next flush.
	followUps *list[Call]
	sink      Sink
	commit    *Call
}

// Reply implements Sink.
func (r *repeatableCommit) Reply(response *pb.Response) {
	operation, isValid := r.commit.operation.(*commitOperation)
	switch failure := response.Error; {
	case failure == nil || failure.Code == pb.Error_OUTCOME_UNKNOWN || failure.Permanent:
	case !isValid || len(operation.transaction.participants) == 0:
		// Both depend only on the request, so no other call has written anything.
		response.Error = markAborted(failure)
	case failure.Aborted && r.site.isIDOfCurrentTimeline(operation.transaction.id):
	case failure.NodeOverloaded:
		// A resolution would add to the load.
		response.Error = convertToResend(failure)
	default:
		r.resolve(&operation.transaction, failure)
		return
	}
	r.sink.Reply(response)
}

// resolve answers with the outcome of t. failure is the reason if that is an abort.
func (r *repeatableCommit) resolve(t *transaction, failure *pb.Error) {
	timeline := r.commit.readPoint.GetTimeline()
	call := &Call{sink: SinkFunc(func(resolution *pb.Response) {
		if response := convertResolution(resolution, failure); response.Commit != nil {
			r.acknowledgeUnderLease(response)
		} else {
			r.sendResponse(response)
		}
	})}
	call.rejection = planResolution(call, r.commit, t.transactionKey, t.listShards(), timeline)
	r.followUps.pushBack(&call.waitLink, call)
}

// acknowledgeUnderLease sends success only if the site still serves a Begin, on a timeline
// that has the commit. A resolution needs no lease, so a replaced primary also reports the commits that its successor lacks (P4).
func (r *repeatableCommit) acknowledgeUnderLease(success *pb.Response) {
	call := &Call{operation: beginOperation{}, priority: recoveryWork}
	call.readPoint = &pb.ReadPoint{Timeline: r.site.clientTimeline, MinTimestamp: success.Commit.CommitTimestamp}
	call.sink = SinkFunc(func(begin *pb.Response) {
		switch {
		case begin.Error != nil:
			r.sendResponse(&pb.Response{Error: convertToResend(begin.Error)})
		case !r.admission.mayAcknowledge(kv.Timestamp(success.Commit.CommitTimestamp)):
			// The lag has passed the limit since the resolution (P6).
			r.sendResponse(&pb.Response{Error: convertToResend(r.admission.newLagError())})
		default:
			r.sendResponse(success)
		}
	})
	r.followUps.pushBack(&call.waitLink, call)
}

func (r *repeatableCommit) sendResponse(response *pb.Response) {
	response.Id = r.commit.response.Id
	r.sink.Reply(response)
}

func convertResolution(resolution *pb.Response, failure *pb.Error) *pb.Response {
	switch err := resolution.Error; {
	case resolution.Resolve.GetCommitted():
		return &pb.Response{Commit: &pb.CommitResponse{CommitTimestamp: resolution.Resolve.CommitTimestamp, Durability: resolution.Resolve.Durability}}
	case err == nil:
		return &pb.Response{Error: markAborted(failure)}
	case err.Aborted || err.Code == pb.Error_OUTCOME_UNKNOWN:
		return &pb.Response{Error: err}
	default:
		return &pb.Response{Error: convertToResend(err)}
	}
}

// markAborted copies failure, because the calls that fail together share theirs.
func markAborted(failure *pb.Error) *pb.Error {
	failure = failure.CloneVT()
	failure.Aborted = true
	return failure
}

func convertToResend(failure *pb.Error) *pb.Error {
	return &pb.Error{Code: pb.Error_OUTCOME_UNKNOWN, Message: failure.Message, NodeOverloaded: failure.NodeOverloaded}
}
