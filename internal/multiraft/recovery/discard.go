package recovery

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// discardPoll keeps a leader from destroying what a majority has committed.
//
// A leader judges by its own membership and term ends. Those of a lost history may not include
// the rolled-back majority, or not reach back to it. So a replica that is to be rebuilt, removed or
// overwritten decides for itself: unless the leader provably has its last committed entry, it
// obeys only after most of its own voters have given up that entry. A silent voter still has it.
type discardPoll struct {
	nonce     uint64
	entry     EntryID
	nextQuery time.Duration
	// hasEntry holds the answer of each voter.
	hasEntry map[uint64]bool
	// rival is the leader's node if its log excludes entry, and zero if that is unknown.
	rival kv.NodeID
}

// MayDiscard reports whether the replica may give up its log and state at the request of
// the leader on node, which has applied position. That may be nil.
func (m *Machine) MayDiscard(v *View, node kv.NodeID, position *wire.LogPosition) (isAllowed bool, effects Effects) {
	return m.mayDiscard(v, node, position, 0)
}

// mayDiscard is MayDiscard. sharedTerm, unless it is zero, has had one leader in the log of position, and another in the replica's.
func (m *Machine) mayDiscard(v *View, node kv.NodeID, position *wire.LogPosition, sharedTerm uint64) (isAllowed bool, effects Effects) {
	entry := v.getLastCommitted()
	if position == nil {
		return true, effects
	}
	if v.isFromSupersededLeader(position) {
		return false, effects
	}
	followsOtherLeader := sharedTerm != 0 && entry.Term >= sharedTerm
	isDivergent := followsOtherLeader || excludesEntry(position, entry) || AreDivergent(position, v.Applied)
	if !isDivergent && containsEntry(position, entry) {
		return true, effects
	}
	// A replica in a standby site may have been down since that site was the primary, and then exports its commits too.
	if m.mayHoldOtherHistory = true; !v.isPrimaryVoter() || isRecoveredAfter(position, entry.Term) {
		return true, effects
	}
	var rival kv.NodeID
	if isDivergent {
		rival = node
	}
	// The other history may have an entry with this term and index too.
	comparesTermEnds := !excludesEntry(position, entry) && haveDifferentTermEnds(position, v.Applied)
	isAllowed = m.pollHolders(v, rival, comparesTermEnds, &effects)
	return isAllowed, effects
}

// pollHolders asks the voters for the replica's last committed entry, and reports whether most have given it up.
func (m *Machine) pollHolders(v *View, rival kv.NodeID, comparesTermEnds bool, effects *Effects) (isGivenUp bool) {
	poll := &m.discard
	if entry := v.getLastCommitted(); poll.entry != entry {
		*poll = discardPoll{nonce: m.random(), entry: entry, hasEntry: map[uint64]bool{v.ID: true}}
	}
	poll.rival = rival
	possibleHolders := slices.DeleteFunc(slices.Clone(v.Applied.Voters), func(voter uint64) bool {
		hasEntry, hasAnswered := poll.hasEntry[voter]
		return !hasEntry && (hasAnswered || v.isGivenUp(voter) || v.isOnRemovedNode(voter))
	})
	if !v.isMajority(possibleHolders) {
		return true
	}
	if v.Now >= poll.nextQuery {
		poll.nextQuery = v.Now + timing.LogQueryInterval
		query := v.newLogQuery(poll.nonce)
		if comparesTermEnds {
			query.Applied = v.Applied.CloneVT()
		}
		effects.addMessage(query, v.ListPeerNodes(possibleHolders, false)...)
	}
	return false
}

// refuseSecondLeader reports whether message is from another leader of the term in which the replica has a live one.
//
// A group moves off two voters, which are then rolled back. Both majorities learn a term from the voter that they
// share, and elect a leader in the next. Raft would let that voter mix the entries of both, and acknowledge those
// of one to the other, so neither leader would see a divergence. The poll tells the second one of the split.
func (m *Machine) refuseSecondLeader(v *View, message *wire.Raft, effects *Effects) bool {
	kind := raftpb.MessageType(message.Type)
	isFromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat
	if !isFromLeader || message.Term != v.Term || v.LiveLeader == 0 || message.From == v.LiveLeader {
		return false
	}
	if kind == raftpb.MsgHeartbeat && v.isPrimaryVoter() {
		m.pollHolders(v, kv.NodeOfReplica(message.From), true, effects)
	}
	return true
}

func (m *Machine) recordDiscardReport(v *View, from kv.NodeID, report *wire.LogReport, effects *Effects) {
	if report.KeepsOtherHistory {
		m.splitExpiry = v.Now + timing.SplitNoticeExpiry
	}
	poll := &m.discard
	if poll.hasEntry == nil || report.Nonce != poll.nonce {
		return
	}
	var holders []uint64
	for _, voter := range v.Applied.Voters {
		if kv.NodeOfReplica(voter) == from {
			poll.hasEntry[voter] = report.From == voter && report.HasEntry
		}
		if poll.hasEntry[voter] {
			holders = append(holders, voter)
		}
	}
	if !v.isMajority(holders) {
		return
	}
	effects.KeepsHistory, m.hasKeptHistory = !m.hasKeptHistory, true
	if poll.rival != 0 {
		effects.addMessage(&wire.LogReport{Shard: uint32(v.Group), KeepsOtherHistory: true}, poll.rival)
	}
}

// MayHoldOtherHistory reports whether the replica has diverged, or a leader could not prove that it has the replica's last committed entry.
func (m *Machine) MayHoldOtherHistory() bool { return m.hasDiverged || m.mayHoldOtherHistory }

// IsSplit reports whether a majority of another membership of the group has recently refused this replica's history.
func (m *Machine) IsSplit(now time.Duration) bool { return now < m.splitExpiry }
