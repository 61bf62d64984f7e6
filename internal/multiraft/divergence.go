package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// A replica has diverged if it has committed an entry that its leader lacks. That is
// possible only after the group was re-formed, or its majority was rolled back. Raft would
// never overwrite the entry, so the leader checks every position that a replica claims,
// in a join request or an acknowledgment, and has a diverged replica rebuilt.

// contradictsLog reports whether this leader lacks entry. A snapshot replaces what precedes its log.
func (r *Replica) contradictsLog(entry logEnd) bool {
	term, err := r.log.Term(entry.index)
	return entry.index > r.log.last || err == nil && term != entry.term
}

func (r *Replica) orderRebuild(replicaID uint64, contradicted logEnd, rivalTerm uint64) {
	r.host.env.Send(NodeOfReplica(replicaID), &wire.Removal{
		Shard: uint32(r.group), To: replicaID, Term: r.Term(), Diverged: true,
		ContradictedIndex: contradicted.index, ContradictedTerm: contradicted.term, RivalTerm: rivalTerm,
	})
}

// confirmsDivergence reports whether the evidence in order, which may be delayed, still holds for this replica.
func (r *Replica) confirmsDivergence(order *wire.Removal) bool {
	switch {
	case order.ContradictedTerm != 0:
		term, err := r.log.Term(order.ContradictedIndex)
		return err == nil && term == order.ContradictedTerm && order.ContradictedIndex <= r.applied.Index
	case order.RivalTerm != 0:
		// Raft cannot tell the entries of two leaders of one term apart, so that evidence never expires.
		return order.RivalTerm == r.Term() || order.RivalTerm == order.Term
	default:
		// The first release sends no evidence.
		return order.Term >= r.Term()
	}
}

// isStaleAcknowledgment reports whether message is for a deposed leader. Its successor
// may have overwritten the entry, whose term would then pass for a divergence.
func (r *Replica) isStaleAcknowledgment(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() < r.Term()
}

// addAcknowledgedTerm names the term of an acknowledged entry, unless it is the leader's own. The
// library acknowledges its commit index for any append that starts below it, without a comparison.
func (r *Replica) addAcknowledgedTerm(message *wire.Raft) {
	if raftpb.MessageType(message.Type) != raftpb.MsgAppResp || message.Reject {
		return
	}
	if term, err := r.log.Term(message.Index); err == nil && term != message.Term {
		message.LogTerm = term
	}
}

// verifyAcknowledgment reports whether the library may see a response to an append.
func (r *Replica) verifyAcknowledgment(response *wire.Raft) bool {
	if response.Reject || response.LogTerm == 0 || response.Term != r.Term() || !r.isRaftLeader() {
		return true
	}
	if response.LogTerm > response.Term {
		// A follower of the first release names the entry of this leader's successor.
		return false
	}
	// Only durable entries can be compared. A heartbeat makes the follower repeat its response.
	if findTerm(r.log.terms, r.log.last) != r.Term() {
		return false
	}
	hasDiverged := r.contradictsLog(logEnd{response.LogTerm, response.Index})
	if hasDiverged {
		r.orderRebuild(response.From, logEnd{response.LogTerm, response.Index}, 0)
	}
	return !hasDiverged
}

// queryMissingReplicas asks the placed nodes that host no synchronized member which replica they have.
func (r *Replica) queryMissingReplicas() {
	for _, node := range r.placement {
		isOnNode := func(id uint64) bool { return NodeOfReplica(id) == kv.NodeID(node) && r.IsSynchronized(id) }
		isMissing := !slices.ContainsFunc(r.applied.Voters, isOnNode) && !slices.ContainsFunc(r.applied.Learners, isOnNode)
		if isMissing && kv.NodeID(node) != r.host.self && !r.host.IsDead(kv.NodeID(node)) {
			r.host.env.Send(kv.NodeID(node), &wire.LogQuery{Shard: uint32(r.group), From: r.id})
		}
	}
}

// removeRivalLeader handles a node that has returned with the disk it had before the group was
// re-formed. Its replica leads a group of its own, so it never asks to join. Raft deposes
// a rival whose group shares a member with this one, unless both lead in the same term.
func (r *Replica) removeRivalLeader(report *wire.LogReport) {
	isSeparate := !r.isMember(report.From) && !slices.ContainsFunc(report.Applied.GetVoters(), r.isMember)
	outranks := r.IsLeading() && report.Term < r.Term() && isSeparate || r.isRaftLeader() && report.Term == r.Term() && report.From < r.id
	if report.IsLeader && outranks {
		r.orderRebuild(report.From, logEnd{}, report.Term)
	}
}
