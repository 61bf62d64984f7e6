package feed

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// These estimate the memory of a reply beside its commits.
const (
	replyOverheadBytes = 256
	bytesPerSample     = 16
)

// fetcher pulls one shard's commits for one feed.
type fetcher struct {
	view  *siteView
	shard kv.ShardID
	// wallTime, unless it is zero, must be turned into a timestamp first.
	wallTime int64
	// fetched is the end of the last accepted reply. incarnation covers it, if hasReply is set.
	fetched     kv.Timestamp
	incarnation uint64
	hasReply    bool
	// isBeforeLargeCommit means that only a request that accepts a large commit may advance.
	isBeforeLargeCommit bool
	selector            sourceSelector
	// gap is a local replica's reply that it lacks the commits above fetched, or nil.
	// Only then is the other site asked, and its reply must have the same incarnations.
	gap *wire.Changes

	// replies are consecutive, and not fully merged yet. The consumer has got the first deliveredCount.
	replies        []*wire.Changes
	deliveredCount int
	byteCount      int
}

func measureReply(reply *wire.Changes) int {
	return replyOverheadBytes + len(reply.Commits) + bytesPerSample*len(reply.SampleTimestamps)
}

func (f *fetcher) listCandidates() []kv.NodeID {
	if f.gap != nil {
		return append(f.view.listReplicas(f.shard), f.view.site.ListRemoteNodes()...)
	}
	return f.view.listReplicas(f.shard)
}

func (f *fetcher) isDue() bool { return f.selector.isDue(f.view.env.Now(), f.view.isDead) }

// sendRequest completes request with the fetcher's position, and sends it.
func (f *fetcher) sendRequest(request *wire.FetchChanges) {
	node := f.selector.selectNode(f.listCandidates(), f.view.env.Now(), f.view.isDead)
	if node == 0 {
		return
	}
	request.Shard, request.After, request.WallTime = uint32(f.shard), uint64(f.fetched), f.wallTime
	if f.isRemote(node) {
		f.selector.extendTimeout(node)
		if f.wallTime == 0 {
			request.UpTo = min(request.UpTo, f.gap.GetUpTo())
		}
	}
	f.view.env.Send(node, request)
}

func (f *fetcher) isRemote(node kv.NodeID) bool {
	return f.view.site.FindMember(uint32(node)).GetSite() != f.view.site.Site
}

// receiveReply accepts an answer to any request for the current position, however late.
func (f *fetcher) receiveReply(from kv.NodeID, reply *wire.Changes) {
	isRepeated := f.hasReply && reply.UpTo == reply.After && !f.selector.isWaiting
	if kv.Timestamp(reply.After) != f.fetched || reply.WallTime != f.wallTime || isRepeated {
		return
	}
	switch {
	case reply.Status == wire.Changes_PENDING:
		// Only a replica that is reading its log names an interval.
		f.selector.recordPending(from, reply.UpTo == 0 && f.isRemote(from))
	case reply.Status != wire.Changes_FOUND:
		if reply.Status == wire.Changes_EXPIRED && !f.isRemote(from) && (f.gap == nil || reply.UpTo < f.gap.UpTo) {
			if f.gap == nil {
				// The other site's nodes have not been asked yet.
				f.selector.restartTimeout()
			}
			f.gap = reply
		}
		f.selector.recordFailure(from, reply.Status, f.view.env.Now())
	case f.wallTime != 0:
		*f = fetcher{view: f.view, shard: f.shard, fetched: kv.Timestamp(reply.UpTo)}
	case !f.isSameHistory(from, reply):
		f.selector.recordFailure(from, wire.Changes_UNAVAILABLE, f.view.env.Now())
	default:
		f.acceptReply(from, reply)
	}
}

// isSameHistory reports whether reply continues the earlier ones, and is part of this site's history (F3).
func (f *fetcher) isSameHistory(from kv.NodeID, reply *wire.Changes) bool {
	if f.hasReply && reply.PreviousIncarnation != f.incarnation {
		return false
	}
	return !f.isRemote(from) || f.gap != nil && reply.UpTo <= f.gap.UpTo && reply.Incarnation == f.gap.Incarnation
}

func (f *fetcher) acceptReply(from kv.NodeID, reply *wire.Changes) {
	if !f.hasReply || reply.UpTo > reply.After {
		f.replies, f.byteCount = append(f.replies, reply), f.byteCount+measureReply(reply)
	}
	if f.incarnation = reply.PreviousIncarnation; reply.UpTo > reply.After {
		f.incarnation = reply.Incarnation
	}
	f.fetched, f.hasReply, f.isBeforeLargeCommit = kv.Timestamp(reply.UpTo), true, reply.PrecedesLargeCommit
	if f.gap != nil && (reply.UpTo >= f.gap.UpTo || !f.isRemote(from)) {
		f.gap = nil
	}
	f.selector.recordSuccess(from, reply.IsBehind)
}

// getFirstReply returns a reply with the incarnations at the feed's start, or nil. No reply must have been released.
func (f *fetcher) getFirstReply() *wire.Changes {
	if f.hasReply {
		return f.replies[0]
	}
	return f.gap
}

// checkSources returns an error once it is futile to wait for a replica.
func (f *fetcher) checkSources() *pb.Error {
	hasTimedOut := f.selector.hasTimedOut()
	if f.gap == nil && !hasTimedOut {
		return nil
	}
	undecided, replicas := f.selector.listUndecided(f.listCandidates()), f.view.listReplicas(f.shard)
	const expired = "the position is older than the change history of shard %d, which budgets.log_retention limits"
	switch {
	case f.selector.expiredCount > 0 && len(undecided) == 0:
		return newError(pb.Error_HISTORY_EXPIRED, expired, f.shard)
	case !hasTimedOut:
		return nil
	case f.selector.expiredCount > 0 && 2*len(f.selector.listUndecided(replicas)) < len(replicas):
		failure := newError(pb.Error_HISTORY_EXPIRED, expired+", unless it is on the unavailable nodes %v", f.shard, undecided)
		failure.HasUnreachableSource = slices.ContainsFunc(undecided, f.mayFillGap)
		return failure
	}
	return newError(pb.Error_UNAVAILABLE, "nodes %v do not serve the changes of shard %d above %v", undecided, f.shard, f.fetched)
}

// mayFillGap is false for a node of a standby whose cut has not reached the end of what the local replicas lack.
func (f *fetcher) mayFillGap(node kv.NodeID) bool {
	cut := f.view.progress.GetCut()
	return !f.isRemote(node) || !f.view.site.Mode.Role.IsPrimary() || cut == 0 || cut >= f.gap.GetUpTo()
}

// release drops the replies that the consumer has merged, which are those up to position.
func (f *fetcher) release(position kv.Timestamp) {
	for f.deliveredCount > 0 && kv.Timestamp(f.replies[0].UpTo) <= position {
		f.byteCount, f.deliveredCount = f.byteCount-measureReply(f.replies[0]), f.deliveredCount-1
		f.replies = slices.Delete(f.replies, 0, 1)
	}
}

// getSpan returns the incarnation of the first fetched timestamp above position, and how far it has been fetched.
func (f *fetcher) getSpan(position kv.Timestamp) (incarnation uint64, end kv.Timestamp) {
	incarnation, end = f.incarnation, position
	for _, reply := range f.replies {
		if end > position && reply.Incarnation != incarnation {
			break
		}
		if kv.Timestamp(reply.UpTo) > position {
			incarnation, end = reply.Incarnation, kv.Timestamp(reply.UpTo)
		}
	}
	return incarnation, end
}

// takeReplies returns the replies that the consumer has not got yet.
func (f *fetcher) takeReplies() []*wire.Changes {
	replies := f.replies[f.deliveredCount:]
	f.deliveredCount = len(f.replies)
	return replies
}
