package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A transaction ID belongs to one timeline, which its request names or its tag identifies. Only that timeline
// prepares it, and a later one reports an abort only if no commit can have been lost in between (C10).

// unknownTimeline stands for the timeline of a tag that matches none of the site's.
const unknownTimeline = ^uint64(0)

// getTransactionID returns the ID that the caller has given to a commit or a resolution.
func (call *Call) getTransactionID() (kv.TxnID, bool) {
	switch operation := call.operation.(type) {
	case *commitOperation:
		return operation.transaction.id, operation.hasID
	case *resolveOperation:
		return operation.transaction.id, true
	default:
		return kv.TxnID{}, false
	}
}

// assignTimeline completes the read point of a call that has a transaction ID and names no timeline.
func (v *siteView) assignTimeline(call *Call) *pb.Error {
	if call.readPoint.GetTimeline() != 0 {
		return nil
	}
	id, hasID := call.getTransactionID()
	if !hasID {
		return nil
	}
	switch index := slices.IndexFunc(v.clientTimelines, id.IsTaggedWith); {
	case index >= 0:
		call.readPoint = &pb.ReadPoint{Timeline: v.clientTimelines[index]}
	case id.IsTagged():
		call.readPoint = &pb.ReadPoint{Timeline: unknownTimeline}
	default:
		// It is not marked as aborted, because an earlier call may have committed it.
		err := newError(pb.Error_INVALID_ARGUMENT, "transaction_id %v is not from Begin, so the request needs read_point.timeline; "+
			"take it from the response that had the ID's epoch", id)
		err.Permanent = true
		return err
	}
	return nil
}

// checkUnknownTimeline handles a call whose timeline is not in the site's history. On the current primary, that one
// was abandoned or is of another deployment, and the call gets a finalError. Any other site may only be behind.
func (v *siteView) checkUnknownTimeline(call *Call) *pb.Error {
	point := call.readPoint
	_, isResolve := call.operation.(*resolveOperation)
	switch isPrimary := v.getRole() == wire.Role_ROLE_PRIMARY; {
	case isPrimary && isResolve:
		call.finalError = newPermanentlyUnknownError(
			"the timeline of transaction_id is not in the site's history: it was abandoned or lost in a restore, or belongs to another deployment")
	case isPrimary && (point.Timestamp != 0 || point.MinTimestamp != 0):
		call.finalError = newError(pb.Error_SNAPSHOT_EXPIRED,
			"timeline %016x is not in the primary's history: it was abandoned or lost in a restore, or belongs to another deployment", point.Timeline)
	default:
		return newError(pb.Error_WRONG_SITE, "timeline %016x is not in the history of site %q", point.Timeline, v.site.Site)
	}
	return nil
}

// enterContinuation ends the calls of the previous timeline. A primary also withdraws its epoch, with which a new ID would be expired.
func (g *Gateway) enterContinuation() {
	err := newError(pb.Error_UNAVAILABLE, "site %q has started a timeline", g.site.Site)
	g.abandonMatchingCalls(err, func(call *Call) bool {
		return call.readPoint.GetTimeline() != 0 && !call.readPoint.Pinned || call.finalError != nil
	})
	if !g.getRole().IsPrimary() {
		return
	}
	// Shards do not know continuations. A late prepare would complete a second commit of a request whose first one the site has lost.
	g.coordinator.replacePreparesWithQueries()
	g.Bypass.view.Store(nil)
	g.publishedEpoch.Store(0)
}
