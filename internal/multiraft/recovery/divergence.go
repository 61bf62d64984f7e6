package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A replica has diverged if it has committed an entry that its leader lacks. That is
// possible only after quorum recovery, or after a majority was rolled back. Raft would
// never overwrite the entry, so the leader checks every position that a replica claims,
// in a join request or an acknowledgment, and orders a diverged replica to be rebuilt.
// The order names its evidence, and the replica obeys only if that still holds.

// HasDiverged reports whether the replica's log and state must be deleted.
func (m *Machine) HasDiverged() bool { return m.hasDiverged }

// ReceiveRebuildOrder handles a wire.Removal with Diverged set, and reports whether it has changed HasDiverged.
func (m *Machine) ReceiveRebuildOrder(v *View, from kv.NodeID, order *wire.Removal) (isObeyed bool, effects Effects) {
	if m.hasDiverged || !hasValidEvidence(v, order) {
		return false, effects
	}
	var sharedTerm uint64
	if order.CompetingTerm == order.Term {
		sharedTerm = order.Term
	}
	m.hasDiverged, effects = m.mayDiscard(v, from, order.Applied, sharedTerm)
	return m.hasDiverged, effects
}

// ReceiveDivergentPosition handles the position of the leader on node from, whose log starts after this replica's. If they differ only
// before the replica's last term, or it is no voter there, no acknowledgment shows that to the leader. The replica then decides alone, and reports whether it has changed HasDiverged.
func (m *Machine) ReceiveDivergentPosition(v *View, from kv.NodeID, position *wire.LogPosition, isVoter bool) (isRebuilt bool, effects Effects) {
	isVisibleToLeader := isVoter && excludesEntry(position, getEntryID(v.Applied))
	if m.hasDiverged || isVisibleToLeader || !AreDivergent(v.Applied, position) {
		return false, effects
	}
	m.hasDiverged, effects = m.MayDiscard(v, from, position)
	return m.hasDiverged, effects
}

func hasValidEvidence(v *View, order *wire.Removal) bool {
	switch {
	case order.ContradictedTerm != 0:
		term, err := v.Log.Term(order.ContradictedIndex)
		return err == nil && term == order.ContradictedTerm && order.ContradictedIndex <= v.Applied.Index
	case order.CompetingTerm != 0:
		// Raft cannot tell the entries of two leaders of one term apart, so that evidence never expires.
		return order.CompetingTerm == v.Term || order.CompetingTerm == order.Term
	case order.Applied != nil:
		return order.Term >= v.Term && haveDifferentTermEnds(order.Applied, v.Applied)
	default:
		return false
	}
}

// orderRebuild completes and sends order, which has its recipient and its evidence.
func orderRebuild(v *View, order *wire.Removal, effects *Effects) {
	order.Shard, order.Term, order.Diverged, order.Applied = uint32(v.Group), v.Term, true, v.Applied.CloneVT()
	effects.addMessage(order, kv.NodeOfReplica(order.To))
}

// verifyEntry returns false if this leader lacks entry. It then orders a rebuild of replicaID, unless it may have to yield.
func (m *Machine) verifyEntry(v *View, replicaID uint64, entry EntryID, effects *Effects) bool {
	// A row diff repairs a replica without a vote that has diverged before the start of the log.
	if v.hasEntry(entry) && (!v.isVoter(replicaID) || !excludesEntry(v.Applied, entry)) {
		return true
	}
	if m.resolveConflict(v, replicaID, entry.Term, effects) {
		orderRebuild(v, &wire.Removal{To: replicaID, ContradictedIndex: entry.Index, ContradictedTerm: entry.Term}, effects)
	}
	return false
}

// VerifyJoinRequest reports whether a leading replica may act on the request of a replica that is no member.
func (m *Machine) VerifyJoinRequest(v *View, request *wire.JoinRequest) (isValid bool, effects Effects) {
	applied := &wire.LogPosition{Term: request.AppliedTerm, Index: request.AppliedIndex, TermEnds: request.TermEnds}
	if applied.Term <= v.Term && !excludesEntry(v.Applied, getEntryID(applied)) && haveDifferentTermEnds(v.Applied, applied) {
		// Raft would take the replica's log for a part of this one, and no acknowledgment would show the difference.
		if m.resolveConflict(v, request.From, applied.Term, &effects) {
			orderRebuild(v, &wire.Removal{To: request.From}, &effects)
		}
		return false, effects
	}
	isValid = applied.Term >= v.Term || m.verifyEntry(v, request.From, getEntryID(applied), &effects)
	return isValid, effects
}

// FilterOutgoing reports whether message may be sent. It names the term of an acknowledged entry,
// unless that is the leader's own: a follower acknowledges its commit index for any
// append that starts below it, without a comparison.
func FilterOutgoing(v *View, message *wire.Raft) bool {
	if raftpb.MessageType(message.Type) != raftpb.MsgAppResp || message.Reject {
		return true
	}
	if isForDeposedLeader := message.Term < v.Term; isForDeposedLeader {
		// Its successor may have overwritten the entry, whose term would then pass for a divergence.
		return false
	}
	if term, err := v.Log.Term(message.Index); err == nil && term != message.Term {
		message.LogTerm = term
	}
	return true
}

// verifyAcknowledgment reports whether the consensus.Node may see a response to an append.
func (m *Machine) verifyAcknowledgment(v *View, response *wire.Raft, effects *Effects) bool {
	if response.Reject || response.LogTerm == 0 || response.Term != v.Term || !v.IsRaftLeader {
		return true
	}
	if response.LogTerm > response.Term {
		// A follower of the first release names the entry of this leader's successor.
		return false
	}
	// Only durable entries can be compared. A heartbeat makes the follower repeat its response.
	if v.hasOtherEntry(EntryID{v.Term, v.LastDurableIndex}) {
		return false
	}
	return m.verifyEntry(v, response.From, EntryID{response.LogTerm, response.Index}, effects)
}

// ReceiveHigherTerm makes a sole voter skip terms if a learner's response deposes it. That replica can be the
// sole voter of another formation of the group, and no vote would keep both from leading in the next term.
func (m *Machine) ReceiveHigherTerm(v *View, response *wire.Raft) (effects Effects) {
	if slices.Equal(v.Applied.Voters, []uint64{v.ID}) && v.Applied.HasMember(response.From) {
		effects.Term = response.Term + m.random()%maxSkippedTermCount
	}
	return effects
}

// outranksCompetingLeader detects a node that has returned with the disk it had before quorum
// recovery. Its replica leads a group of its own, so it never asks to join. Raft deposes
// a competing leader whose group shares a member with this one, unless both lead in the same term.
func outranksCompetingLeader(v *View, report *wire.LogReport) bool {
	outranks := v.IsLeading && report.Term < v.Term && v.isSeparateFrom(report) || v.IsRaftLeader && report.Term == v.Term && report.From < v.ID
	return report.IsLeader && outranks
}

// isOutrankedByCompetingLeader is outranksCompetingLeader from the side of the sender of report.
func isOutrankedByCompetingLeader(v *View, report *wire.LogReport) bool {
	isOutranked := v.IsLeading && report.Term > v.Term && v.isSeparateFrom(report) || v.IsRaftLeader && report.Term == v.Term && report.From > v.ID
	return report.IsLeader && isOutranked
}

// isSeparateFrom reports whether the group of report shares no member with this replica's.
func (v *View) isSeparateFrom(report *wire.LogReport) bool {
	return !v.Applied.HasMember(report.From) && !slices.ContainsFunc(report.Applied.GetVoters(), v.Applied.HasMember)
}
