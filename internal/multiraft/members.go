package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// siteView is what a host knows about the nodes of the deployment.
type siteView struct {
	recovery.Site
	load  NodeLoad
	ticks tickSchedule
	// recordsDiscards means that every binary that may open the log obeys the record of DiscardLog.
	recordsDiscards bool
}

// canLead reports whether node is alive and not draining.
func (s *siteView) canLead(node kv.NodeID) bool {
	if node == s.Self {
		return !s.Liveness.Draining
	}
	return !s.IsDead(node) && !slices.Contains(s.Liveness.DrainingPeers, uint32(node))
}

func (s *siteView) isWithdrawn(node kv.NodeID) bool {
	if node == s.Self {
		return s.Liveness.Withdrawn
	}
	return slices.Contains(s.Liveness.WithdrawnPeers, uint32(node))
}

// memberSet is what one replica knows about the members of its group. It decides
// membership changes and who should lead (succession.go), and has no side effects.
type memberSet struct {
	self uint64
	site *siteView
	// applied has the voters and learners. The replica updates it.
	applied *wire.LogPosition
	// placement lists the nodes that should have a voter, the preferred leader first.
	placement []uint32
	// lacksState means that this replica's state machine cannot follow the log.
	lacksState bool

	// startTerm resets the remaining fields.
	followers followerTracker
	// applicant is a replica that has asked to join and is not a member yet.
	applicant uint64
	// replacedVoters are those whose nodes have asked to join as another replica.
	replacedVoters []uint64
	// sheddingTarget, unless it is zero, is offered the leadership to lower this node's load.
	sheddingTarget uint64
	shedReason     ShedReason
	announcement   announcement
}

// startTerm is called when the replica wins an election.
func (m *memberSet) startTerm() {
	m.followers, m.applicant, m.sheddingTarget, m.announcement = newFollowerTracker(), 0, 0, announcement{}
	m.replacedVoters = nil
}

func (m *memberSet) isVoter(replicaID uint64) bool {
	return slices.Contains(m.applied.Voters, replicaID)
}

func (m *memberSet) isPlaced(replicaID uint64) bool {
	return slices.Contains(m.placement, uint32(kv.NodeOfReplica(replicaID)))
}

// isSynchronized reports whether a leader considers the log of replicaID current.
func (m *memberSet) isSynchronized(replicaID uint64) bool {
	return replicaID == m.self && !m.lacksState || m.followers.findSynchronized(replicaID) >= 0
}

// isMajority reports whether isCounted holds for more than half of voters.
func isMajority(voters []uint64, isCounted func(voter uint64) bool) bool {
	count := 0
	for _, voter := range voters {
		if isCounted(voter) {
			count++
		}
	}
	return count > len(voters)/2
}

func (m *memberSet) hasLiveQuorum() bool {
	if len(m.site.Liveness.Dead) == 0 && len(m.replacedVoters) == 0 && len(m.applied.Learners) == 0 {
		return len(m.applied.Voters) > 0
	}
	return isMajority(m.applied.Voters, func(voter uint64) bool {
		// A late request may be from the voter's predecessor, so a voter that answers still counts.
		return !m.site.IsOnDeadNode(voter) && (!m.hasSuccessor(voter) || !m.followers.isSilent(voter))
	})
}

// hasSuccessor reports whether the node of another voter has a learner, or has asked to join.
func (m *memberSet) hasSuccessor(voter uint64) bool {
	isOnSameNode := func(id uint64) bool { return kv.NodeOfReplica(id) == kv.NodeOfReplica(voter) }
	return voter != m.self && (slices.Contains(m.replacedVoters, voter) || slices.ContainsFunc(m.applied.Learners, isOnSameNode))
}

// recordJoinRequest is called on a leader for a replica that is no member. A node has only one replica of a group.
func (m *memberSet) recordJoinRequest(replicaID uint64) {
	m.replacedVoters = slices.DeleteFunc(slices.Clone(m.applied.Voters), func(voter uint64) bool {
		return kv.NodeOfReplica(voter) != kv.NodeOfReplica(replicaID) && !slices.Contains(m.replacedVoters, voter)
	})
}

func (m *memberSet) hasSynchronizedMajority() bool {
	return isMajority(m.applied.Voters, func(voter uint64) bool { return voter == m.self || m.isSynchronized(voter) })
}

// listMissingNodes returns the other live nodes of the placement that host no synchronized member.
func (m *memberSet) listMissingNodes() (nodes []kv.NodeID) {
	for _, placed := range m.placement {
		node := kv.NodeID(placed)
		isOnNode := func(id uint64) bool { return kv.NodeOfReplica(id) == node && m.isSynchronized(id) }
		isMissing := !slices.ContainsFunc(m.applied.Voters, isOnNode) && !slices.ContainsFunc(m.applied.Learners, isOnNode)
		if isMissing && node != m.site.Self && !m.site.IsDead(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// planChange returns the next single step toward the placement, or a zero replicaID.
// It never removes a voter before its replacement has caught up.
func (m *memberSet) planChange(now time.Duration) (kind raftpb.ConfChangeType, replicaID uint64) {
	applicant := m.applicant
	for _, learner := range m.applied.Learners {
		// A late request can add a replica that its node has replaced since.
		isSuccessor := func(id uint64) bool {
			return id != learner && kv.NodeOfReplica(id) == kv.NodeOfReplica(learner) && (id == applicant || m.isSynchronized(id))
		}
		isSuperseded := !m.isSynchronized(learner) && (isSuccessor(applicant) || slices.ContainsFunc(m.applied.Voters, isSuccessor))
		if !m.isPlaced(learner) || isSuperseded {
			return raftpb.ConfChangeRemoveNode, learner
		}
		if !m.followers.hasKeptUp(learner, now-timing.LearnerPromotionDelay) {
			continue
		}
		// A node has one replica, so a voter on the same node lost its disk.
		if i := slices.IndexFunc(m.applied.Voters, func(id uint64) bool { return kv.NodeOfReplica(id) == kv.NodeOfReplica(learner) }); i >= 0 {
			return raftpb.ConfChangeRemoveNode, m.applied.Voters[i]
		}
		return raftpb.ConfChangeAddNode, learner
	}
	m.applicant = 0
	if applicant != 0 && !m.applied.HasMember(applicant) && m.isPlaced(applicant) {
		return raftpb.ConfChangeAddLearnerNode, applicant
	}
	return raftpb.ConfChangeRemoveNode, m.findSurplusVoter()
}

// findSurplusVoter returns a follower that the placement does not list, once
// every listed node is a voter and a majority of them is current. A leader that
// is not listed hands over first.
func (m *memberSet) findSurplusVoter() uint64 {
	var surplus uint64
	placedCount, currentCount := 0, 0
	for _, voter := range m.applied.Voters {
		switch {
		case m.isPlaced(voter):
			placedCount++
			if m.isSynchronized(voter) {
				currentCount++
			}
		case voter != m.self && (surplus == 0 || !m.isSynchronized(voter)):
			surplus = voter
		}
	}
	if placedCount < len(m.placement) || currentCount <= placedCount/2 {
		return 0
	}
	return surplus
}
