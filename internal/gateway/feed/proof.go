package feed

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// proofVerdict compares the proof in a resume token with the site's incarnations at the feed's start.
type proofVerdict int

const (
	// proofPending means that a shard may still name its incarnation.
	proofPending proofVerdict = iota
	proofUnknown
	proofEqual
	proofDifferent
)

// checkStartProof also works for an expired start, because the incarnations outlast the commits. No Window may have been built.
func (f *Feed) checkStartProof() proofVerdict {
	var proof uint64
	for _, shard := range f.fetchers {
		reply := shard.getFirstReply()
		if reply == nil && shard.checkSources() == nil {
			return proofPending
		}
		incarnation := reply.GetPreviousIncarnation()
		if f.start.isPartial() {
			incarnation = reply.GetIncarnation()
		}
		if incarnation == 0 {
			return proofUnknown
		}
		proof += incarnation
	}
	if !f.start.IsProvenBy(proof) {
		return proofDifferent
	}
	return proofEqual
}

// listEarlierProofs returns the kv.FeedPosition.EarlierProofs of a position with proof that follows previous.
// The other site never receives an incarnation that has begun above its fork, so the position's own proof does not hold there.
func (f *Feed) listEarlierProofs(previous kv.FeedPosition, proof uint64) kv.ProofList {
	site := f.view.site
	if !f.acceptsLongTokens || !site.Allows(version.V5) || !site.HasOtherSite() {
		return ""
	}
	lowestFork := kv.Timestamp(site.Mode.ForkTimestamp)
	if f.view.progress.GetTimeline() == site.Mode.Timeline {
		lowestFork = max(lowestFork, kv.Timestamp(f.view.progress.Cut))
	}
	proofs := previous.EarlierProofs.Slice(lowestFork, previous.Timestamp)
	if previous.Proof != proof && previous.Timestamp >= lowestFork {
		return proofs.Append(previous.Timestamp, previous.Proof)
	}
	return proofs
}

// refineExpiry replaces the expiry of a start that is above a fork or belongs to another history. It returns nil while that is undecided.
func (f *Feed) refineExpiry(failure *pb.Error) *pb.Error {
	if failure.GetCode() != pb.Error_HISTORY_EXPIRED || !f.start.hasProof || f.position.Timeline != 0 {
		return failure
	}
	if f.start.forkLoss != nil {
		return f.checkForkLoss()
	}
	switch f.checkStartProof() {
	case proofPending:
		return nil
	case proofDifferent:
		return f.newOtherHistoryError()
	}
	return failure
}

// checkForkLoss returns the error for a token above a fork, or nil while that is undecided. It names the fork only if the token's proof
// holds there. A rollback before the promotion can have lost earlier commits, which a consumer that reverts to the fork would keep (F3).
func (f *Feed) checkForkLoss() *pb.Error {
	switch f.checkStartProof() {
	case proofPending:
		return nil
	case proofEqual:
		return f.start.forkLoss
	}
	return newError(pb.Error_HISTORY_DIVERGED, "%s, and the resume token does not prove that the earlier ones were kept: resume from an earlier token, or from a snapshot",
		f.start.forkLoss.Message)
}

func (f *Feed) newOtherHistoryError() *pb.Error {
	return newError(pb.Error_HISTORY_DIVERGED, "the resume token belongs to another history than timestamp %v of site %q: disks were restored or initialized again, or a shard was recovered",
		f.start.Timestamp, f.view.site.Site)
}
