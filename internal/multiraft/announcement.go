package multiraft

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/wire"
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
func (r *Replica) ListMembers() (members Members) {
	membership := r.getAnnouncedMembership()
	for _, voter := range membership.Voters {
		node := uint32(NodeOfReplica(voter))
		members.Voters = append(members.Voters, node)
		if r.IsSynchronized(voter) && slices.Contains(r.applied.Voters, voter) {
			members.CurrentVoters = append(members.CurrentVoters, node)
		}
	}
	for _, learner := range membership.Learners {
		members.Learners = append(members.Learners, uint32(NodeOfReplica(learner)))
	}
	return members
}

func (r *Replica) getAnnouncedMembership() *wire.LogPosition {
	if previous := r.leader.announcement.previous; previous != nil {
		return previous
	}
	return r.applied
}

// startAnnouncement must be called before a membership change takes effect.
func (r *Replica) startAnnouncement() {
	if r.isRaftLeader() {
		r.leader.announcement = announcement{previous: r.getAnnouncedMembership().CloneVT(), index: r.applied.Index}
	}
}

func (a *announcement) recordAppliedIndex(follower, appliedIndex uint64) {
	if a.previous != nil && appliedIndex >= a.index && !slices.Contains(a.informed, follower) {
		a.informed = append(a.informed, follower)
	}
}

// maybeFinishAnnouncement waits for a majority of the voters, and for all that are synchronized.
func (r *Replica) maybeFinishAnnouncement() {
	if r.leader.announcement.previous == nil {
		return
	}
	informedCount := 0
	for _, voter := range r.applied.Voters {
		if voter == r.id || slices.Contains(r.leader.announcement.informed, voter) {
			informedCount++
		} else if r.IsSynchronized(voter) {
			return
		}
	}
	if informedCount > len(r.applied.Voters)/2 {
		r.leader.announcement = announcement{}
	}
}
