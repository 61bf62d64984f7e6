package multiraft

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func (m *memberSet) getPlacementRank(replicaID uint64) int {
	if rank := slices.Index(m.placement, uint32(kv.NodeOfReplica(replicaID))); rank >= 0 {
		return rank
	}
	return len(m.placement)
}

// isPreferred reports whether the placement prefers replica left to replica right.
func (m *memberSet) isPreferred(left, right uint64) bool {
	leftRank, rightRank := m.getPlacementRank(left), m.getPlacementRank(right)
	return leftRank < rightRank || leftRank == rightRank && left < right
}

// getCampaignDelay returns one timing.CampaignStagger per voter that is preferred to this one.
func (m *memberSet) getCampaignDelay() time.Duration {
	if !m.site.canLead(m.site.Self) {
		return time.Duration(len(m.applied.Voters)) * timing.CampaignStagger
	}
	var delay time.Duration
	for _, voter := range m.applied.Voters {
		if m.site.canLead(kv.NodeOfReplica(voter)) && m.isPreferred(voter, m.self) {
			delay += timing.CampaignStagger
		}
	}
	return delay
}

// mustHandOver reports whether this node is draining or this replica has lost its state.
// A slow disk that every majority includes delays the commits of any leader, so it causes no election.
func (m *memberSet) mustHandOver() bool {
	if m.site.Liveness.DrainsOnlyForDisk && !m.lacksState {
		return isMajority(m.applied.Voters, func(voter uint64) bool { return voter != m.self && !m.site.IsOnDeadNode(voter) })
	}
	return !m.site.canLead(m.site.Self) || m.lacksState
}

// mustDepose reports whether leader is on a node that drains but cannot hand over, and a majority does not need that node.
func (m *memberSet) mustDepose(leader kv.NodeID) bool {
	stalled := m.site.Liveness.StalledPeers
	return slices.Contains(stalled, uint32(leader)) && isMajority(m.applied.Voters, func(voter uint64) bool {
		return !m.site.IsOnDeadNode(voter) && !slices.Contains(stalled, uint32(kv.NodeOfReplica(voter)))
	})
}

// selectSuccessor returns the follower that should get the leadership now, or zero. Unless
// mustHandOver, that is one which is offered the leadership, has kept up and has not declined.
func (m *memberSet) selectSuccessor(now time.Duration) (successor uint64) {
	mustHandOver := m.mustHandOver()
	for _, follower := range m.followers.synchronized {
		isReady := now-follower.since >= timing.RebalanceDelay && !m.followers.responses[follower.id].declinesLeadership
		isCandidate := mustHandOver && m.isEligibleSuccessor(follower.id) || isReady && m.offersLeadershipTo(follower.id)
		if isCandidate && (successor == 0 || m.isPreferred(follower.id, successor)) {
			successor = follower.id
		}
	}
	if successor == 0 && m.site.isWithdrawn(m.site.Self) {
		return m.selectDrainingSuccessor(now)
	}
	return successor
}

// selectNextVoter returns the first voter after this replica, in the cyclic order of the placement, that can lead. It returns zero if there is none.
func (m *memberSet) selectNextVoter() uint64 {
	for offset := range m.placement {
		node := kv.NodeID(m.placement[(m.getPlacementRank(m.self)+1+offset)%len(m.placement)])
		for _, voter := range m.applied.Voters {
			if kv.NodeOfReplica(voter) == node && voter != m.self && m.site.canLead(node) && !m.site.IsOnDeadNode(voter) {
				return voter
			}
		}
	}
	return 0
}

// selectDrainingSuccessor is for a withdrawn leader without an eligible successor. A draining node is slow, but
// some nodes cannot reach a withdrawn one at all. Even that serves as a step toward a voter that this leader cannot reach.
func (m *memberSet) selectDrainingSuccessor(now time.Duration) (successor uint64) {
	hasUnreachableVoter := slices.ContainsFunc(m.applied.Voters, m.site.IsOnDeadNode)
	for _, follower := range m.followers.synchronized {
		switch {
		case !m.isVoter(follower.id) || !m.isPlaced(follower.id) || m.site.IsOnDeadNode(follower.id):
		case !m.site.isWithdrawn(kv.NodeOfReplica(follower.id)):
			return follower.id
		case hasUnreachableVoter && now-follower.since >= timing.WithdrawnHandoverDelay:
			successor = follower.id
		}
	}
	return successor
}

func (m *memberSet) offersLeadershipTo(replicaID uint64) bool {
	isPreferred := m.getPlacementRank(replicaID) < m.getPlacementRank(m.self) && !m.isTooBusyToLead(replicaID)
	return (isPreferred || replicaID == m.sheddingTarget) && m.isEligibleSuccessor(replicaID)
}

// isTooBusyToLead reports whether a preferred follower would only shed the leadership again.
func (m *memberSet) isTooBusyToLead(replicaID uint64) bool {
	return m.isPlaced(m.self) && !m.site.load.mayReturnTo(m.getLoad(replicaID))
}

func (m *memberSet) getLoad(follower uint64) NodeLoad {
	return m.followers.responses[follower].load
}

// isEligibleSuccessor keeps the leadership inside the placement even if every node there is
// draining, because a move cannot finish otherwise, and a new gateway asks only those nodes for epochs.
func (m *memberSet) isEligibleSuccessor(replicaID uint64) bool {
	switch isPlaced := m.isPlaced(replicaID); {
	case !m.isSynchronized(replicaID) || !m.isVoter(replicaID):
		return false
	case m.lacksState || isPlaced == m.isPlaced(m.self):
		return m.site.canLead(kv.NodeOfReplica(replicaID))
	default:
		return isPlaced && !m.site.IsOnDeadNode(replicaID)
	}
}

// startShedding selects the sheddingTarget. It returns false if there is none, or already a target.
func (m *memberSet) startShedding(reason ShedReason) bool {
	if m.sheddingTarget != 0 {
		return false
	}
	m.shedReason = reason
	for _, follower := range m.followers.synchronized {
		if m.mayShedTo(follower.id) && (m.sheddingTarget == 0 || m.isBetterTarget(follower.id, m.sheddingTarget)) {
			m.sheddingTarget = follower.id
		}
	}
	return m.sheddingTarget != 0
}

// isBetterTarget follows the placement, whose first follower has warm caches, unless the loads differ much.
func (m *memberSet) isBetterTarget(left, right uint64) bool {
	if leftLoad, rightLoad := m.getLoad(left).PeakPercent, m.getLoad(right).PeakPercent; max(leftLoad, rightLoad)-min(leftLoad, rightLoad) >= minLoadDifference {
		return leftLoad < rightLoad
	}
	return m.isPreferred(left, right)
}

func (m *memberSet) mayShedTo(replicaID uint64) bool {
	return m.isEligibleSuccessor(replicaID) && m.isPlaced(replicaID) && m.site.load.mayShedTo(m.getLoad(replicaID), m.shedReason)
}

func (m *memberSet) maybeCancelShedding() {
	if m.sheddingTarget != 0 && !m.mayShedTo(m.sheddingTarget) {
		m.sheddingTarget = 0
	}
}
