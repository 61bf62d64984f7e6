package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// outbox filters, completes and sends the messages of a replica's consensus.Node.
type outbox struct{ *replicaState }

func (o *outbox) sendRaft(message *wire.Raft) {
	if o.wouldDisruptElection(message) {
		return
	}
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgAppResp:
		if !recovery.FilterOutgoing(new(o.getView()), message) {
			return
		}
	case raftpb.MsgApp:
		message.IsDeferrable = len(message.Entries) == 1 && o.deferrable == recovery.EntryID{Term: message.Term, Index: message.Index + 1}
	case raftpb.MsgHeartbeat:
		message.OffersLeadership = o.members.offersLeadershipTo(message.To)
	case raftpb.MsgHeartbeatResp:
		// Raft uses neither Reject nor Index of this message.
		message.Reject, message.Index = o.members.lacksState || o.recovery.IsSuspect(), o.applied.Index
		message.DeclinesLeadership, message.LoadPercent, message.QueueDelayUs = o.offer.isDeclined, o.site.load.PeakPercent, o.site.load.QueueDelayUs
	default:
	}
	o.env.Send(kv.NodeOfReplica(message.To), message)
}

// wouldDisruptElection reports whether message is from a leader that can no longer hear
// its majority to one of those nodes. It may still arrive, and would turn a pre-candidate back into
// a follower, so that no pre-vote that takes longer than timing.RaftHeartbeatInterval could succeed.
func (o *outbox) wouldDisruptElection(message *wire.Raft) bool {
	kind := raftpb.MessageType(message.Type)
	return (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && o.site.IsOnDeadNode(message.To) && !o.members.hasLiveQuorum()
}
