package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

// remoteSite plays another site with one node.
type remoteSite struct {
	member  *wire.Member
	summary *wire.SiteSummary
}

func (s *testSite) newRemoteStandby(name string, node uint32, host string, instanceID uint64) remoteSite {
	address := fmt.Sprint(host, ":", node)
	return remoteSite{
		&wire.Member{Id: node, Site: name, PeerAddress: address, RemotePeerAddress: address, ClientAddress: address},
		&wire.SiteSummary{Version: 5, InstanceId: instanceID, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines, Control: &wire.Placement{Nodes: []uint32{node}}},
	}
}

// sendHeartbeats has remote report cut to all nodes, for longer than it takes to accept a lower summary version.
func (s *testSite) sendHeartbeats(remote remoteSite, cut uint64) {
	s.crossSiteHeartbeats = nil
	for range 2 * timing.SummaryResetTimeout / (100 * time.Millisecond) {
		for _, n := range s.nodes {
			s.route(kv.NodeID(remote.member.Id), n.id, &wire.CrossSiteHeartbeat{
				Site: remote.member.Site, Sender: remote.member, Summary: remote.summary,
				Progress: &wire.SiteProgress{Timeline: s.initial.Mode.Timeline, Cut: cut}, Details: &wire.CrossSiteDetails{Members: []*wire.Member{remote.member}},
			})
		}
		s.report(100, 0, nil)
	}
}

func (s *testSite) runProcedure(request *pb.ProcedureRequest) (result *pb.Procedure) {
	s.t.Helper()
	s.getLeader().agent.StartProcedure(request, func(procedure *pb.Procedure, _ error) { result = procedure })
	s.advance(100 * time.Millisecond)
	if result == nil {
		s.t.Fatalf("%v has no result", request.Kind)
	}
	return result
}

func (s *testSite) attach(remote remoteSite) {
	s.t.Helper()
	m := remote.member
	// The override applies only while the attached site, which casts no vote here, is silent.
	s.advance(timing.LinkTimeout)
	s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
	result := s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_ATTACH_STANDBY, Nodes: []*pb.NodeDescription{
		{Id: m.Id, Site: m.Site, PeerAddress: m.PeerAddress, CrossSitePeerAddress: m.RemotePeerAddress, ClientAddress: m.ClientAddress},
	}})
	if result.State != pb.Procedure_SUCCEEDED {
		s.t.Fatalf("attach: %v", result)
	}
}

func (s *testSite) requireAttached(remote remoteSite, expectedCut uint64) {
	s.t.Helper()
	agent := s.getLeader().agent
	if members := agent.state.ListMembers(false); len(members) != 1 || members[0].RemotePeerAddress != remote.member.RemotePeerAddress {
		s.t.Fatalf("the other site has members %v, expected %v", members, remote.member)
	}
	if agent.progress.Cut != expectedCut {
		s.t.Fatalf("the confirmed cut is %d, expected %d", agent.progress.Cut, expectedCut)
	}
}

// newPrimaryWithStandby returns a primary whose standby has confirmed the cut 10.
func newPrimaryWithStandby(t *testing.T) (*testSite, remoteSite) {
	s := newSite(t, config.Primary, 3)
	standby := s.newRemoteStandby("remote", 100, "old", 11)
	s.sendHeartbeats(standby, 10)
	s.requireAttached(standby, 10)
	return s, standby
}

func TestReplacedStandbyConfirmsNothing(t *testing.T) {
	for name, replacement := range map[string]struct {
		node uint32
		host string
	}{"new node ID": {101, "new"}, "reused node ID": {100, "new"}, "reused node ID and address": {100, "old"}} {
		t.Run(name, func(t *testing.T) {
			s, replaced := newPrimaryWithStandby(t)
			attached := s.newRemoteStandby("remote", replacement.node, replacement.host, 12)
			s.attach(attached)
			if replacement.host != "old" {
				s.sendHeartbeats(replaced, 20)
				s.requireAttached(attached, 10)
			}
			s.sendHeartbeats(attached, 30)
			s.sendHeartbeats(replaced, 40)
			s.requireAttached(attached, 30)
			if !slices.ContainsFunc(s.crossSiteHeartbeats, func(sent *wire.CrossSiteHeartbeat) bool {
				return sent.Summary.Detachment.GetInstanceId() == replaced.summary.InstanceId && sent.Summary.LimitState != wire.LimitState_LIMIT_ENFORCED
			}) {
				t.Error("the replaced standby has not been told that no lag limit covers it")
			}
			s.attach(replaced)
			s.sendHeartbeats(replaced, 50)
			s.requireAttached(replaced, 50)
		})
	}
}

func TestStandbyKeepsItsAttachmentWithOtherNodesOrDisks(t *testing.T) {
	s, _ := newPrimaryWithStandby(t)
	moved := s.newRemoteStandby("remote", 101, "old", 11)
	moved.summary.Version++
	s.sendHeartbeats(moved, 20)
	s.requireAttached(moved, 20)

	emptied := s.newRemoteStandby("remote", 101, "new", 12)
	s.sendHeartbeats(emptied, 30)
	s.requireAttached(emptied, 30)
	s.sendHeartbeats(moved, 40)
	s.requireAttached(emptied, 30)
}

func TestPromotionOfReplacedStandbyFencesPrimary(t *testing.T) {
	s, replaced := newPrimaryWithStandby(t)
	attached := s.newRemoteStandby("north", 101, "new", 12)
	s.attach(attached)
	s.sendHeartbeats(attached, 20)
	replaced.summary = replaced.summary.CloneVT()
	replaced.summary.Role, replaced.summary.Timelines = wire.Role_ROLE_PRIMARY, append(replaced.summary.Timelines, &wire.Timeline{Id: 2, ForkTimestamp: 10})
	s.sendHeartbeats(replaced, 0)
	s.sendHeartbeats(attached, 30)
	s.requireAttached(replaced, 20)
	if cause := s.getLeader().agent.state.Fence.GetCause(); cause != wire.Fence_SUPERSEDED {
		t.Errorf("the fence has cause %v, expected %v", cause, wire.Fence_SUPERSEDED)
	}
}

func TestDetachedPrimaryFencesItselfAndCannotRejoin(t *testing.T) {
	s, remote := newPrimaryWithStandby(t)
	remote.summary = &wire.SiteSummary{
		Version: 9, InstanceId: remote.summary.InstanceId, Role: wire.Role_ROLE_PRIMARY, Timelines: []*wire.Timeline{s.initial.Timelines[0], {Id: 2, ForkTimestamp: 10}},
		Detachment: &wire.Detachment{InstanceId: s.getLeader().agent.state.InstanceId},
	}
	s.sendHeartbeats(remote, 0)
	if cause := s.getLeader().agent.state.Fence.GetCause(); cause != wire.Fence_SUPERSEDED {
		t.Fatalf("the fence has cause %v, expected %v", cause, wire.Fence_SUPERSEDED)
	}
	for _, kind := range []pb.ProcedureKind{pb.ProcedureKind_REJOIN, pb.ProcedureKind_PROMOTE} {
		if result := s.runProcedure(&pb.ProcedureRequest{Kind: kind, Force: true}); result.State != pb.Procedure_FAILED || !strings.Contains(result.Message, "standby attach") {
			t.Errorf("%v has the result {%v}, expected a refusal that names `standby attach`", kind, result)
		}
	}
}

func TestReplacedStandbyIsGrantedNoTerm(t *testing.T) {
	s, _ := newPrimaryWithStandby(t)
	s.attach(s.newRemoteStandby("remote", 101, "new", 12))
	leader := s.getLeader().agent
	for node, expectedCount := range map[kv.NodeID]int{100: 0, 101: 1} {
		leader.Receive(node, &wire.QuorumRecoveryTermRequest{Nonce: 1})
		s.advance(100 * time.Millisecond)
		if s.termGrantCount != expectedCount {
			t.Errorf("node %d was granted %d terms, expected %d", node, s.termGrantCount, expectedCount)
		}
		s.termGrantCount = 0
	}
}

func TestRemovedStandbyNodeConfirmsNothing(t *testing.T) {
	s, removed := newPrimaryWithStandby(t)
	remaining := s.newRemoteStandby("remote", 101, "old", removed.summary.InstanceId)
	remaining.summary.Version, remaining.summary.RemovedNodes = sequencer.MinGrantedTerm, []uint32{100}
	s.sendHeartbeats(remaining, 20)
	s.sendHeartbeats(removed, 30)
	s.requireAttached(remaining, 20)
}

func TestStandbyAcceptsPrimaryReinitializedOnRemovedNode(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	original, reinitialized := s.newRemoteStandby("remote", 101, "old", 11), s.newRemoteStandby("remote", 100, "old", 12)
	original.summary.Role, original.summary.RemovedNodes = wire.Role_ROLE_PRIMARY, []uint32{100}
	reinitialized.summary.Role, reinitialized.summary.Version = wire.Role_ROLE_PRIMARY, 2
	s.sendHeartbeats(original, 0)
	for _, n := range s.nodes {
		s.route(100, n.id, &wire.CrossSiteHeartbeat{Site: "remote", Sender: reinitialized.member, Summary: reinitialized.summary})
	}
	s.advance(100 * time.Millisecond)
	if instanceID := s.getLeader().agent.state.Attachment.InstanceId; instanceID != original.summary.InstanceId {
		t.Fatalf("instance %d has displaced a running primary", instanceID)
	}
	for _, remote := range []remoteSite{reinitialized, original} {
		s.advance(timing.LinkTimeout)
		s.sendHeartbeats(remote, 0)
		s.requireAttached(remote, 100)
	}
}

func TestPrimaryThatHasLostAnAttachmentFencesItself(t *testing.T) {
	for name, isOfThisInstance := range map[string]bool{"attached by this instance": true, "attached by another instance": false} {
		t.Run(name, func(t *testing.T) {
			s, expected := newPrimaryWithStandby(t)
			later := s.newRemoteStandby("remote", 101, "new", 12)
			later.summary.KnownAttachmentCount, later.summary.KnownInstanceId = 1, 2
			if isOfThisInstance {
				later.summary.KnownInstanceId, expected = s.getLeader().agent.state.InstanceId, later
			}
			s.sendHeartbeats(later, 20)
			s.requireAttached(expected, 10)
			if fence := s.getLeader().agent.state.Fence; (fence.GetCause() == wire.Fence_LOST_HISTORY) != isOfThisInstance {
				t.Errorf("the primary has the fence {%v}", fence)
			}
		})
	}
}

func TestStandbyReplacedByLaterAttachmentDoesNotFencePrimary(t *testing.T) {
	s, _ := newPrimaryWithStandby(t)
	replaced, attached := s.newRemoteStandby("remote", 101, "old", 12), s.newRemoteStandby("remote", 102, "new", 13)
	replaced.summary.KnownAttachmentCount, replaced.summary.KnownInstanceId = 1, s.getLeader().agent.state.InstanceId
	s.attach(replaced)
	s.sendHeartbeats(replaced, 20)
	s.attach(attached)
	s.sendHeartbeats(attached, 30)
	s.sendHeartbeats(replaced, 40)
	s.requireAttached(attached, 30)
	if state := s.getLeader().agent.state; state.Fence != nil || state.Attachment.Count != 2 {
		t.Errorf("the primary has the fence {%v} and the attachment {%v}", state.Fence, state.Attachment)
	}
}

func TestStandbyThatHasLostAnAttachmentAcceptsThatSite(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_ROLE_STANDBY, wire.Role_ROLE_PRIMARY} {
		s := newSite(t, config.Standby, 3)
		earlier, later := s.newRemoteStandby("remote", 100, "old", 11), s.newRemoteStandby("remote", 101, "new", 12)
		earlier.summary.Role, later.summary.Role = wire.Role_ROLE_PRIMARY, role
		s.sendHeartbeats(earlier, 0)
		later.summary.KnownAttachmentCount, later.summary.KnownInstanceId = 1, s.getLeader().agent.state.InstanceId
		s.sendHeartbeats(later, 0)
		s.requireAttached(later, 100)
	}
}

func TestPrimaryThatRemovedNodeHasDisplacedReturnsToPromotedSite(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	original, reinitialized := s.newRemoteStandby("remote", 101, "old", 11), s.newRemoteStandby("remote", 100, "old", 12)
	original.summary.Role, original.summary.RemovedNodes = wire.Role_ROLE_FENCED_PRIMARY, []uint32{100}
	reinitialized.summary.Role, reinitialized.summary.Version = wire.Role_ROLE_FENCED_PRIMARY, 2
	for _, remote := range []remoteSite{original, reinitialized, original} {
		s.advance(timing.LinkTimeout)
		s.sendHeartbeats(remote, 0)
		s.requireAttached(remote, 0)
	}
}
