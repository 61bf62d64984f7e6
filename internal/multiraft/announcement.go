package multiraft

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// announcement is a membership change that a leader has applied, and its followers may not have.
//
// A follower counts votes by the membership that it has applied. Until it has applied the
// addition of a third voter, the group cannot survive the loss of the leader's disk. So
// the leader reports the previous membership meanwhile, and no procedure ends early.
type announcement struct {
	// previous is the last membership that the followers have applied, or nil if that is the leader's.
	previous *wire.LogPosition
	// informed lists the followers that have applied the change, which is the entry at index.
	informed []uint64
	index    uint64
}

// Members lists the nodes of a group's replicas.
type Members struct {
	Voters, Learners []uint32
	// CurrentVoters could succeed the leader.
	CurrentVoters []uint32
}

// ListMembers returns the newest membership under which the followers of a leading replica would hold an election.
func (s *replicaState) ListMembers() Members { return s.members.listAnnounced() }

func (m *memberSet) listAnnounced() (members Members) {
	membership := m.getAnnouncedMembership()
	voterCount := len(membership.Voters)
	nodes := make([]uint32, 2*voterCount)
	members.Voters, members.CurrentVoters = nodes[:0:voterCount], nodes[voterCount:voterCount]
	for _, voter := range membership.Voters {
		node := uint32(kv.NodeOfReplica(voter))
		members.Voters = append(members.Voters, node)
		if m.isSynchronized(voter) && m.isVoter(voter) {
			members.CurrentVoters = append(members.CurrentVoters, node)
		}
	}
	for _, learner := range membership.Learners {
		members.Learners = append(members.Learners, uint32(kv.NodeOfReplica(learner)))
	}
	return members
}

func (m *memberSet) getAnnouncedMembership() *wire.LogPosition {
	if previous := m.announcement.previous; previous != nil {
		return previous
	}
	return m.applied
}

// startAnnouncement must be called on a leader before a membership change takes effect.
func (m *memberSet) startAnnouncement() {
	m.announcement = announcement{previous: m.getAnnouncedMembership().CloneVT(), index: m.applied.Index}
}

func (a *announcement) recordAppliedIndex(follower, appliedIndex uint64) {
	if a.previous != nil && appliedIndex >= a.index && !slices.Contains(a.informed, follower) {
		a.informed = append(a.informed, follower)
	}
}

// maybeFinishAnnouncement waits for a majority of the voters, and for all that are synchronized.
func (m *memberSet) maybeFinishAnnouncement() {
	if m.announcement.previous == nil {
		return
	}
	isInformed := func(voter uint64) bool { return voter == m.self || slices.Contains(m.announcement.informed, voter) }
	isAwaited := func(voter uint64) bool { return !isInformed(voter) && m.isSynchronized(voter) }
	if isMajority(m.applied.Voters, isInformed) && !slices.ContainsFunc(m.applied.Voters, isAwaited) {
		m.announcement = announcement{}
	}
}
