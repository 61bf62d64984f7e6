package sequencer

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary derives the terms of its standby's recovered groups from epochs, which
// rise across restarts, elections and timelines. See multiraft.TermGrant.
const (
	// MinGrantedTerm is above the terms of groups that have had no grant, including those
	// in data directories whose terms are Unix milliseconds.
	MinGrantedTerm = 1 << 42
	// termsPerEpoch keeps the term of the highest epoch within 64 bits.
	termsPerEpoch = 1 << 15
	// epochsPerGrant leaves 2^37 terms or state versions between two grants. A start without a leader skips up to 2^30.
	epochsPerGrant      = RangeSize / 4
	maxTermRequestCount = 1024
)

func convertEpochToTerm(epoch kv.Epoch) uint64 { return MinGrantedTerm + uint64(epoch)*termsPerEpoch }

// GetPromotionTerm returns the lowest term and version of a site since it last started
// a timeline, or zero. Its epochs, and so this term, are above all that it was granted.
func GetPromotionTerm(state *wire.SiteState) uint64 {
	if state.EpochFloor == 0 {
		return 0
	}
	return convertEpochToTerm(kv.Epoch(state.EpochFloor))
}

// termRequest waits for a round of leadership confirmation, because a deposed leader's epochs are old.
type termRequest struct {
	*wire.QuorumRecoveryTermRequest
	from  kv.NodeID
	round uint64
}

// QueueTermRequest queues request for GrantTerms if state is that of a primary.
func (s *Sequencer) QueueTermRequest(state *wire.SiteState, from kv.NodeID, request *wire.QuorumRecoveryTermRequest) {
	// A standby without a control leader cannot announce the nodes that have joined it, so from may be unknown.
	if state.Mode.Role.IsPrimary() && !state.IsReplaced(from) && len(s.termRequests) < maxTermRequestCount {
		s.termRequests = append(s.termRequests, termRequest{request, from, s.replica.ConfirmLeadership()})
	}
}

// GrantTerms answers the queued requests whose round of leadership confirmation has ended.
func (s *Sequencer) GrantTerms() {
	for len(s.termRequests) > 0 && s.termRequests[0].round <= s.replica.ConfirmedRound() {
		request, epoch := s.termRequests[0], s.issueEpochs(epochsPerGrant)
		if epoch == 0 {
			return
		}
		s.env.Send(request.from, &wire.QuorumRecoveryTerm{Shard: request.Shard, Nonce: request.Nonce, Term: convertEpochToTerm(epoch)})
		s.termRequests = s.termRequests[1:]
	}
}
