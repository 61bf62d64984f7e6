package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary derives the terms of its standby's recovered groups from epochs, which
// rise across restarts, elections and timelines. See multiraft.TermGrant.
const (
	// minGrantedTerm is above the terms of groups that have had no grant, including those
	// in data directories whose terms are Unix milliseconds.
	minGrantedTerm = 1 << 42
	// termsPerEpoch keeps the term of the highest epoch within 64 bits.
	termsPerEpoch = 1 << 15
	// epochsPerGrant leaves 2^37 terms or state versions between two grants. A start without a leader skips up to 2^30.
	epochsPerGrant      = epochRangeSize / 4
	maxTermRequestCount = 1024
)

func convertEpochToTerm(epoch kv.Epoch) uint64 { return minGrantedTerm + uint64(epoch)*termsPerEpoch }

// getPromotionTerm returns the lowest term and version of a site since it last started
// a timeline, or zero. Its epochs, and so this term, are above all that it was granted.
func getPromotionTerm(state *wire.SiteState) uint64 {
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

func (l *leader) queueTermRequest(from kv.NodeID, request *wire.QuorumRecoveryTermRequest) {
	// A standby without a control leader cannot announce the nodes that have joined it, so from may be unknown.
	if l.state.Mode.Role.IsPrimary() && !l.state.IsReplaced(from) && len(l.termRequests) < maxTermRequestCount {
		l.termRequests = append(l.termRequests, termRequest{request, from, l.group.replica.ConfirmLeadership()})
	}
}

func (l *leader) grantTerms() {
	s := &l.sequencer
	for len(l.termRequests) > 0 && l.termRequests[0].round <= l.group.replica.ConfirmedRound() && s.next+epochsPerGrant <= s.limit {
		request := l.termRequests[0]
		l.env.Send(request.from, &wire.QuorumRecoveryTerm{Shard: request.Shard, Nonce: request.Nonce, Term: convertEpochToTerm(s.next)})
		l.termRequests, s.next = l.termRequests[1:], s.next+epochsPerGrant
	}
}
