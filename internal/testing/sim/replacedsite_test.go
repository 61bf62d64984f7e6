package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// commitRepeatably returns a repeatable request that the primary site has acknowledged.
func (s *simulation) commitRepeatably(p *process, site string) *pb.CommitRequest {
	request := &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(formatKey(paddingPrefix, 0), nil)}, Repeatable: true}
	if !(&client{sim: s, process: p, primarySite: site}).commit(request) {
		// drawTransactionID may have returned the ID of another request, which the site must refuse.
		isSameID := func(id kv.TxnID) bool { return bytes.Equal(id.Append(nil), request.TransactionId) }
		if ids := s.history.assignedIDs; slices.ContainsFunc(ids[slices.IndexFunc(ids, isSameID)+1:], isSameID) {
			return s.commitRepeatably(p, site)
		}
		s.fail("setup", "site %s has not acknowledged {%v}", site, request)
	}
	return request
}

// The lease of a witness ends long before the lag limit stops acknowledgments. checkReadLease checks the answers.
func TestReplacedPrimaryAcknowledgesNoRepeat(t *testing.T) {
	runWitnessScript(t, siteShape{1, 1}, func(s *simulation, p *process) {
		restartWithSettings(p, s.listBothSites(), func(settings *startSettings) { settings.lagLimit = 15 * time.Second })
		defer s.isolateSite(east)()
		request := s.commitRepeatably(p, east)
		s.failOverUnderReads(p)
		for _, m := range s.listMembers(east) {
			s.callOnce(p, m, &pb.Request{Commit: request})
		}
	})
}

// The new primary serves Begin while the old one has a lease. checkFinalError checks the answers.
func TestReplacedPrimaryUnderLeaseGivesNoFinalError(t *testing.T) {
	runOnDeployments(t, 2, siteShape{1, 1}, func(s *simulation, p *process) {
		restartWithSettings(p, s.listBothSites(), func(settings *startSettings) { settings.lagLimit = 15 * time.Second })
		defer s.dropMessages(isBetweenSites)()
		s.faults.hasChangedRoles = true
		s.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true})
		var begin *pb.BeginResponse
		s.waitForCondition(p, "a Begin on the new primary", func() bool {
			begin = s.callOnce(p, s.listMembers(west)[0], &pb.Request{Begin: &pb.BeginRequest{}}).GetBegin()
			return begin != nil
		})
		m := s.listMembers(east)[0]
		s.callOnce(p, m, &pb.Request{Begin: &pb.BeginRequest{ReadPoint: begin.ReadPoint}})
		request := &pb.CommitRequest{TransactionId: begin.TransactionId, ReadPoint: begin.ReadPoint, ReadKeys: [][]byte{[]byte("absent")}}
		s.callOnce(p, m, &pb.Request{Resolve: &pb.ResolveRequest{Request: request}})
		s.requireService(p, east)
	})
}

// West is promoted and then isolated, and east is promoted again without a rejoin.
func TestSiblingTimelines(t *testing.T) {
	runWitnessScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		restart := s.stopWholeSite(east)
		s.requireDecision(p, west, newPromotion())
		s.requireDecision(p, west, newPromotion())
		request := s.commitRepeatably(p, west)
		defer s.isolateSite(west)()
		restart()
		s.waitForCondition(p, "the fence of east", func() bool { return s.monitor.siteStates[east].Mode.Role == wire.Role_ROLE_FENCED_PRIMARY })
		p.sleep(timing.ControlWarmUpTime + time.Second)
		s.requireDecision(p, east, newPromotion())

		// newPromotionCheck and checkFinalError check these answers.
		s.runExactRequest(p, s.listMembers(west)[0], newPromotion())
		s.callOnce(p, s.listMembers(west)[0], &pb.Request{Resolve: &pb.ResolveRequest{Request: s.commitRepeatably(p, east)}})

		point := &pb.ReadPoint{Timeline: request.ReadPoint.Timeline, MinTimestamp: uint64(s.history.transactions[request].commitTimestamp)}
		if response := s.callOnce(p, s.listMembers(east)[0], &pb.Request{Begin: &pb.BeginRequest{ReadPoint: point}}); response.GetError().GetCode() != pb.Error_SNAPSHOT_EXPIRED {
			s.fail("abandoned timeline", "the primary answered {%v}, expected SNAPSHOT_EXPIRED", response)
		}
		for _, m := range append(s.listMembers(east), s.listMembers(west)...) {
			if topology := m.instance.node.Gateway.GetTopology(); topology.AwaitsStandby != (m.settings.Site == west) {
				s.fail("topology", "node %d publishes {%v}, although only west has been replaced", m.settings.ID, topology)
			}
		}
	})
}
