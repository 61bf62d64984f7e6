package multiraft

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

var replica1, replica2, replica3, replica4 = kv.NewReplicaID(1, 1), kv.NewReplicaID(2, 1), kv.NewReplicaID(3, 1), kv.NewReplicaID(4, 1)

// newLeadingMemberSet returns the set of replica1, whose followers replica2 and replica3 are synchronized from time zero on.
func newLeadingMemberSet(placement ...uint32) *memberSet {
	m := &memberSet{
		self: replica1, site: &siteView{Site: recovery.Site{Self: 1, Liveness: &wire.Liveness{}}},
		applied: &wire.LogPosition{Voters: []uint64{replica1, replica2, replica3}}, placement: placement,
	}
	m.startTerm()
	m.synchronizeFollowers(0, replica2, replica3)
	return m
}

func (m *memberSet) synchronizeFollowers(now time.Duration, followers ...uint64) {
	for _, follower := range followers {
		m.followers.recordResponse(&wire.Raft{From: follower})
	}
	m.followers.recordHeartbeat(now, followers)
}

func requireEqual[Value comparable](t *testing.T, description string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: %v, expected %v", description, actual, expected)
	}
}

func (m *memberSet) requireChange(t *testing.T, now time.Duration, expectedKind raftpb.ConfChangeType, expectedID uint64) {
	t.Helper()
	if kind, replicaID := m.planChange(now); replicaID != expectedID || replicaID != 0 && kind != expectedKind {
		t.Fatalf("planned %v of replica %x, expected %v of %x", kind, replicaID, expectedKind, expectedID)
	}
}

func TestVoterIsRemovedOnlyAfterItsReplacementIsPromoted(t *testing.T) {
	m := newLeadingMemberSet(1, 2, 4)
	m.applicant = replica4
	m.requireChange(t, 0, raftpb.ConfChangeAddLearnerNode, replica4)
	m.applied.Learners = []uint64{replica4}
	m.synchronizeFollowers(time.Second, replica2, replica3, replica4)
	m.requireChange(t, time.Second, 0, 0)
	m.requireChange(t, time.Second+timing.LearnerPromotionDelay, raftpb.ConfChangeAddNode, replica4)
	m.applied.Voters, m.applied.Learners = append(m.applied.Voters, replica4), nil
	m.requireChange(t, 2*time.Second, raftpb.ConfChangeRemoveNode, replica3)
}

func TestMembershipIsReportedOnceTheSynchronizedVotersHaveAppliedIt(t *testing.T) {
	m := newLeadingMemberSet(1, 2, 3, 4)
	m.applied.Index = 7
	m.startAnnouncement()
	m.applied.Voters = append(m.applied.Voters, replica4)
	for _, follower := range []uint64{replica4, replica2, replica3} {
		requireEqual(t, "voters before the last follower is informed", len(m.listAnnounced().Voters), 3)
		m.announcement.recordAppliedIndex(follower, 7)
		m.maybeFinishAnnouncement()
	}
	requireEqual(t, "voters afterwards", len(m.listAnnounced().Voters), 4)
}

func TestPreferredFollowerMustKeepUpAndConsentUnlessTheLeaderDrains(t *testing.T) {
	m := newLeadingMemberSet(3, 1, 2)
	requireEqual(t, "successor before the delay", m.selectSuccessor(timing.RebalanceDelay-1), 0)
	requireEqual(t, "successor after the delay", m.selectSuccessor(timing.RebalanceDelay), replica3)
	m.followers.recordResponse(&wire.Raft{From: replica3, DeclinesLeadership: true})
	requireEqual(t, "successor that declines", m.selectSuccessor(timing.RebalanceDelay), 0)
	m.site.Liveness.Draining = true
	requireEqual(t, "successor of a draining leader", m.selectSuccessor(0), replica3)
}

func TestSheddingNeedsAMuchLessLoadedFollower(t *testing.T) {
	m := newLeadingMemberSet(1, 2, 3)
	m.followers.recordResponse(&wire.Raft{From: replica2, LoadPercent: 70})
	m.followers.recordResponse(&wire.Raft{From: replica3, LoadPercent: 65})
	m.site.load.SustainedPercent = 90
	requireEqual(t, "startShedding at 90%", m.startShedding(ShedForOverload), true)
	requireEqual(t, "successor at 90%", m.selectSuccessor(timing.RebalanceDelay), replica2)
	m.site.load.SustainedPercent = 84
	m.maybeCancelShedding()
	requireEqual(t, "successor at 84%", m.selectSuccessor(timing.RebalanceDelay), 0)
}

func TestSilentFollowerStopsBeingSynchronized(t *testing.T) {
	m := newLeadingMemberSet(1, 2, 3)
	for range maxUnansweredHeartbeats {
		requireEqual(t, "isSynchronized within the limit", m.isSynchronized(replica3), true)
		m.followers.recordResponse(&wire.Raft{From: replica2})
		m.followers.recordHeartbeat(time.Second, []uint64{replica2, replica3})
	}
	if missing := m.listMissingNodes(); !slices.Equal(missing, []kv.NodeID{3}) {
		t.Fatalf("the missing nodes are %v, expected node 3", missing)
	}
	requireEqual(t, "hasKeptUp for the responsive follower", m.followers.hasKeptUp(replica2, 0), true)
	m.followers.invalidateAll()
	m.followers.recordHeartbeat(time.Second, []uint64{replica2})
	requireEqual(t, "hasSynchronizedMajority without a new response", m.hasSynchronizedMajority(), false)
}

func TestSilentVoterOfNodeThatAsksToJoinLeavesTheQuorum(t *testing.T) {
	m := newLeadingMemberSet(1, 2, 3)
	m.recordJoinRequest(kv.NewReplicaID(2, 2))
	for range maxUnansweredHeartbeats {
		m.followers.recordHeartbeat(0, nil)
	}
	requireEqual(t, "quorum beside one replaced voter", m.hasLiveQuorum(), true)
	m.recordJoinRequest(kv.NewReplicaID(3, 2))
	requireEqual(t, "quorum beside two replaced voters", m.hasLiveQuorum(), false)
	m.synchronizeFollowers(0, replica3)
	requireEqual(t, "quorum after a voter has answered", m.hasLiveQuorum(), true)
}

func TestSilentVoterOfNodeWithLearnerLeavesTheQuorum(t *testing.T) {
	m := newLeadingMemberSet(1, 2, 3)
	m.applied.Learners, m.site.Liveness.Dead = []uint64{kv.NewReplicaID(3, 2)}, []uint32{2}
	requireEqual(t, "quorum while the voter answers", m.hasLiveQuorum(), true)
	for range maxUnansweredHeartbeats {
		m.followers.recordHeartbeat(0, nil)
	}
	requireEqual(t, "quorum once it is silent", m.hasLiveQuorum(), false)
}
