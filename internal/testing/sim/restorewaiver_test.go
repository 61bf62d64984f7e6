package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// restoreDisksOfLiftedLimit restores east from a time when its limit was lifted, while the link is cut. The standby has a later commit of key.
func (s *simulation) restoreDisksOfLiftedLimit(p *process, key []byte) (healLink func()) {
	machines := s.listMachines(east)
	s.suspendAndCutLink(p)()
	backups := s.copyDisks(p, machines, false)
	s.runRequest(p, machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
	s.waitForEast(p, "the lag limit", func(state *wire.SiteState) bool { return state.IsLimitEnforced() })
	s.requirePut(p, machines[0], key)
	p.sleep(2 * time.Second)
	healLink = s.dropMessages(isBetweenSites)
	// A message that is still in flight would fence the restored site.
	p.sleep(time.Second)
	for _, m := range machines {
		m.crash(true)
	}
	first := s.monitor.timelineOrder[0]
	s.recordHistoryLoss(&historyLoss{survivor: west, cut: first.cut, sequencerTerm: first.sequencerTerm})
	startFromBackups(machines, diskRestored, backups)
	return healLink
}

func (s *simulation) isReadServed(p *process, m *machine, key []byte) bool {
	for deadline := s.now + 8*time.Second; s.now < deadline; p.sleep(pollInterval) {
		response := awaitResult(p, clientTimeout, func(complete func(*pb.Response)) {
			s.submitUnrecorded(m, &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{key}}}, complete)
		})
		if response.GetGet() != nil {
			return true
		}
	}
	return false
}

func TestRestoredDisksWithLiftedLimitServeOnlyAfterNewSuspension(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, deploymentVersion version.Deployment) {
		require.NoError(t, checkSeeds(func(seed uint64) error {
			options := Options{Seed: seed, initialBinaryVersion: deploymentVersion, standbyShapes: []siteShape{{1, 1}}}
			return checkScriptAlone(options, func(s *simulation, p *process) {
				m, key := s.machines[0], formatKey(paddingPrefix, 0)
				s.restoreDisksOfLiftedLimit(p, key)
				if s.isReadServed(p, m, key) {
					s.fail("P4 stale read", "restored disks serve the row %q, whose last commit they lack", key)
				}
				request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, RequestId: 1}
				refusal := s.runRequest(p, m, request)
				if refusal.GetState() == pb.Procedure_SUCCEEDED {
					s.fail("P7 loss window", "the suspension has succeeded, although the standby takes the limit to be in force")
				}
				s.requireSuccess(p, s.listMachines(west)[0], s.newSuspensionRecord())
				request.RecordedAnnouncementId, request.ExpectedInstanceId = refusal.GetAnnouncementId(), refusal.GetOtherInstanceId()
				if s.runRequest(p, m, request); deploymentVersion >= version.V5 {
					if s.isReadServed(p, m, key) {
						s.fail("A10 restored primary", "a relayed vote lets the copies serve, although the standby may grant leases to their originals")
					}
					s.requireDecision(p, east, addOverride(request))
				}
				if !s.isReadServed(p, m, key) {
					s.fail("progress of reads", "a suspension after the restore has not waived its check")
				}
			})
		}))
	})
}

func TestRestoredDisksWithLiftedLimitAreFencedByStandby(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScriptAlone(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, p *process) {
		healLink := s.restoreDisksOfLiftedLimit(p, formatKey(paddingPrefix, 0))
		if s.tryPut(p, s.machines[0], formatKey(paddingPrefix, 1)) {
			s.fail("P10 restore", "unchecked restored disks have acknowledged a write")
		}
		healLink()
		s.requireFence(p)
	}))
}
