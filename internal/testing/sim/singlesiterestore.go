package sim

import (
	"slices"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
)

const restoreAdvicePollInterval = 100 * time.Millisecond

// watchRestoredSingleSite starts an operator who follows the advice of `status` while i runs on an unchecked restored disk of a single site (A10).
// Each node has one machine, so the originals are stopped. Advice for a restored minority is a violation.
func (s *simulation) watchRestoredSingleSite(i *instance) {
	m := i.machine
	if s.hasStandby() || !restorecheck.HasRestoreMark(m.disk) {
		return
	}
	s.startProcess(func(p *process) {
		for p.sleep(restoreAdvicePollInterval); m.instance == i && restorecheck.HasRestoreMark(m.disk); p.sleep(restoreAdvicePollInterval) {
			if !strings.Contains(m.getStatus().FenceReason, "the site is on restored disks; "+wire.DescribeRestoreOverride()) {
				continue
			}
			if !s.hasLostMostDisksOfGroup(s.monitor.siteStates[east]) {
				s.fail("needless override", "node %d advises the override, although most voters of each group have their disks", m.settings.ID)
			}
			s.counts["override for a restored single site"]++
			s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
		}
	})
}

// hasLostMostDisksOfGroup reports whether the injected faults have replaced the disks of a majority of some group of state.
func (s *simulation) hasLostMostDisksOfGroup(state *wire.SiteState) bool {
	hasLostDisk := func(node kv.NodeID) bool { return s.findMachineByID(node).hasLostDisk }
	return slices.ContainsFunc(append(slices.Clone(state.Shards), state.Control), func(group *wire.Placement) bool {
		return placement.IsMajority(group, hasLostDisk)
	})
}
