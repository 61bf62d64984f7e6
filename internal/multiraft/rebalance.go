package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// A leader returns the leadership to a preferred follower only with its consent.
// Heartbeats make the offer, and their responses decline it until the follower's
// state machine is ready to serve. A draining leader does not wait for that.

// offerState is a follower's side of that exchange.
type offerState struct{ isOffered, isDeclined bool }

// IsOfferedLeadership reports whether the leader intends to hand over to this replica.
func (r *Replica) IsOfferedLeadership() bool {
	return r.offer.isOffered && !r.isRaftLeader() && r.hasLiveLeader()
}

// SetDeclinesLeadership sets the answer to the leader's offers. It does not affect elections.
func (r *Replica) SetDeclinesLeadership(isDeclined bool) { r.offer.isDeclined = isDeclined }

// isPreferredSuccessor reports whether this leader should offer its leadership to replicaID.
func (r *Replica) isPreferredSuccessor(replicaID uint64) bool {
	isPreferred := r.getPlacementRank(replicaID) < r.getPlacementRank(r.id) && !r.isTooBusyToLead(replicaID)
	return (isPreferred || replicaID == r.leader.sheddingTarget) && r.isEligibleSuccessor(replicaID)
}

func (r *Replica) isEligibleSuccessor(replicaID uint64) bool {
	return r.IsSynchronized(replicaID) && slices.Contains(r.applied.Voters, replicaID) && r.mayHandOverTo(replicaID)
}

// addOfferFields completes an outgoing message.
func (r *Replica) addOfferFields(message *wire.Raft) {
	kind := raftpb.MessageType(message.Type)
	message.OffersLeadership = kind == raftpb.MsgHeartbeat && r.isPreferredSuccessor(message.To)
	if kind == raftpb.MsgHeartbeatResp {
		message.DeclinesLeadership, message.LoadPercent = r.offer.isDeclined, r.host.loadPercent
	}
}
