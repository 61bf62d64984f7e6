package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// Shard 0 has moved off two nodes. They start on reverted disks under a false override, and are asked about a later commit.
func TestFormerMajorityDeniesCommitOnlyWithoutEvidence(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// isDelivered selects the messages that pass between the reverted nodes and peer.
		isDelivered                                            func(peer *machine, message wire.Message) bool
		reachesObserver, hasStandby, hasWitness, expectsDenial bool
	}{
		"no evidence": {expectsDenial: true, isDelivered: func(*machine, wire.Message) bool { return false }},
		"one node":    {reachesObserver: true, isDelivered: func(peer *machine, _ wire.Message) bool { return peer.settings.ID == 5 }},
		"standby":     {reachesObserver: true, hasStandby: true, isDelivered: func(peer *machine, _ wire.Message) bool { return peer.settings.Site == west }},
		"witness":     {reachesObserver: true, hasStandby: true, hasWitness: true, isDelivered: func(peer *machine, _ wire.Message) bool { return peer.isWitness() }},
		"heartbeats": {isDelivered: func(_ *machine, message wire.Message) bool {
			return message.Kind() == (*wire.Heartbeat)(nil).Kind()
		}},
		"site updates": {isDelivered: func(_ *machine, message wire.Message) bool {
			return message.Kind() == (*wire.SiteUpdate)(nil).Kind()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := Options{hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{}}, hasWitness: test.hasWitness}
			// A node without its standby's lease denies nothing, which would hide the other cases.
			if test.hasStandby {
				options.standbyShapes = []siteShape{{1, 1}}
			}
			denialCount := 0
			require.NoError(t, checkScriptAlone(options, func(s *simulation, p *process) {
				s.resolveOnFormerMajority(p, test.reachesObserver, test.isDelivered)
				denialCount = s.counts[excusedAbortCount]
			}))
			var failure error
			if denialCount > 0 {
				failure = fmt.Errorf("an acknowledged commit was denied %d times", denialCount)
			}
			if test.expectsDenial {
				knownissue.RequireFailure(t, "^an acknowledged commit was denied", failure)
			} else {
				require.NoError(t, failure)
			}
		})
	}
}

// A node that awaits its observers discards a later state, and has no other evidence when the false override follows.
func TestFormerMajorityRemembersOneSiteUpdate(t *testing.T) {
	t.Parallel()
	options, hasDelivered := Options{hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{}}}, false
	knownissue.RequireFailure(t, "^P2 outcome.*and then got resolve", checkScriptAlone(options, func(s *simulation, p *process) {
		s.resolveOnFormerMajority(p, false, func(_ *machine, message wire.Message) bool {
			isFirstUpdate := !hasDelivered && message.Kind() == (*wire.SiteUpdate)(nil).Kind()
			hasDelivered = hasDelivered || isFirstUpdate
			return isFirstUpdate
		})
	}))
}

func (s *simulation) resolveOnFormerMajority(p *process, reachesObserver bool, isDelivered func(peer *machine, message wire.Message) bool) {
	// A gateway refuses an ID above its newest epoch, so the ID precedes the backups.
	topology := s.callUnrecorded(p, s.machines[0], &pb.Request{GetTopology: &pb.GetTopologyRequest{}}).GetGetTopology()
	majority, backups, _ := s.moveShardOffMajority(p)
	s.dropMessages(func(from, to *machine, message wire.Message) bool {
		if slices.Contains(majority, from) {
			from, to = to, from
		}
		return !slices.Contains(majority, from) && slices.Contains(majority, to) && (to.instance == nil || !isDelivered(from, message))
	})
	// dropMessages spares messages in flight, such as the state that ends the move. They must arrive while the nodes are down.
	p.sleep(s.scenario.siteLatency)
	s.recordHistoryLoss(newFormerMajorityLoss(majority))
	startFromBackups(majority, diskReverted, backups)
	// checkLag can date only a cut among the epochs since recordHistoryLoss.
	p.sleep(time.Second)
	request := &pb.CommitRequest{
		Mutations: []*pb.Mutation{newPut(s.findKeyOfFirstShard(paddingPrefix), nil)},
		ReadPoint: &pb.ReadPoint{Timeline: topology.Timelines[0]},
	}
	caller := &client{sim: s, process: p, fixedGateway: s.listReplicasOfFirstShard()[0], primarySite: east}
	caller.assignID(request, kv.Epoch(topology.Epoch))
	if response := caller.callPrimary(&pb.Request{Commit: request}); response.GetCommit() == nil {
		s.fail("setup", "the current majority answered {%v}, expected a commit", response)
	}
	resolveOnMajority := func() {
		for deadline := s.now + 3*time.Second; s.now < deadline; p.sleep(pollInterval) {
			for _, m := range majority {
				s.submit(m, &pb.Request{Resolve: &pb.ResolveRequest{Request: request}}, func(*pb.Response) {})
			}
		}
	}
	if resolveOnMajority(); s.counts[excusedAbortCount] > 0 {
		s.fail("P2 outcome", "a reverted node has denied the commit before the override")
	}
	// Without an observer, the override hides the revert as diskRolledBack does.
	if !reachesObserver {
		s.allowForksAfterRevert(backups...)
	}
	s.overrideStartWaits(east)
	resolveOnMajority()
}
