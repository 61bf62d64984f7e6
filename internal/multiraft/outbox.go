package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// outbox filters, completes and sends the messages of a replica's Raft library.
type outbox struct {
	*replicaState
	// mustSendProbes is set when the library may have produced an empty append
	// for a reason other than announcing the commit index.
	mustSendProbes bool
}

func (o *outbox) sendRaft(message *raftpb.Message) {
	// A shard's followers learn the commit index from the next entry or
	// heartbeat. Announcing it separately would double the number of messages.
	isCommitNotice := message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && !o.mustSendProbes
	if isCommitNotice && o.group != kv.ControlGroup {
		return
	}
	if o.wouldDisruptElection(message) {
		return
	}
	encoded := encodeRaftMessage(o.group, message)
	if message.GetType() == raftpb.MsgAppResp && !recovery.FilterOutgoing(new(o.getView()), encoded) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		encoded.OffersLeadership = o.members.offersLeadershipTo(encoded.To)
	case raftpb.MsgHeartbeatResp:
		// The library uses neither Reject nor Index of this message.
		encoded.Reject, encoded.Index = o.members.lacksState || o.recovery.IsSuspect(), o.applied.Index
		encoded.DeclinesLeadership, encoded.LoadPercent, encoded.QueueDelayUs = o.offer.isDeclined, o.site.load.PeakPercent, o.site.load.QueueDelayUs
	default:
	}
	o.env.Send(kv.NodeOfReplica(encoded.To), encoded)
}

// wouldDisruptElection reports whether message is from a leader that can no longer hear
// its majority to one of those nodes. It may still arrive, and would turn a pre-candidate back into
// a follower, so that no pre-vote that takes longer than timing.RaftHeartbeatInterval could succeed.
func (o *outbox) wouldDisruptElection(message *raftpb.Message) bool {
	kind := message.GetType()
	return (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && o.site.IsOnDeadNode(message.GetTo()) && !o.members.hasLiveQuorum()
}
