package sim

import (
	"cmp"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// isLeasePromised reports whether m must give no stale answer now. The site's state decides that, whatever m knows of it.
func (s *simulation) isLeasePromised(m *machine) bool {
	state, nodeState := s.monitor.siteStates[m.settings.Site], s.monitor.nodeStates[m.settings.ID]
	// A node that has missed a rollback publishes a state of the lost history, which lacks the suspension that has continued m's.
	isOfLostHistory := s.faults.historyLoss != nil && len(state.Timelines) == 1 && len(nodeState.GetTimelines()) == 1 &&
		len(state.Timelines[0].Continuations) < len(nodeState.Timelines[0].Continuations)
	if isOfLostHistory {
		state = nodeState
	}
	if s.mayLackConsent(nodeState) {
		// A witness that the override has falsely declared stopped keeps granting leases.
		return state.RequiresReadLease() && !state.GetArbiterRecord().HasEnrolledWitness()
	}
	return state.RequiresReadLease() || state.GetArbiterRecord() != nil
}

// markReplacedTimelines follows the first acknowledgment of t.
func (s *simulation) markReplacedTimelines(t *transaction) {
	if len(t.request.Mutations) == 0 {
		return
	}
	for _, ancestor := range t.timeline.lineage[:len(t.timeline.lineage)-1] {
		s.monitor.timelines[ancestor.Id].isReplaced = true
	}
}

// findObservedTimeline returns the timeline whose present state c's response describes, or zero.
func (c *call) findObservedTimeline() uint64 {
	response := c.response
	requested := cmp.Or(c.request.Get.GetReadPoint(), c.request.Scan.GetReadPoint(), c.request.Begin.GetReadPoint(), c.request.PinSnapshot.GetReadPoint())
	used := cmp.Or(response.Get.GetReadPoint(), response.Scan.GetReadPoint(), response.Begin.GetReadPoint(), response.PinSnapshot.GetReadPoint())
	switch {
	case used != nil && !used.Standby && requested.GetTimestamp() == 0:
		return used.Timeline
	case c.request.Commit != nil && c.transaction.submitCount == 1 && response.Error.GetCode() == pb.Error_CONDITION_FAILED:
		return c.request.Commit.ReadPoint.Timeline
	case response.Commit != nil:
		// A successor of the request's timeline may acknowledge a repeat.
		return c.machine.instance.gatewayState.GetMode().GetTimeline()
	default:
		return 0
	}
}

// checkReadLease requires that no answer comes from a timeline that a write had replaced before the request arrived (P4).
func (s *simulation) checkReadLease(c *call) {
	line := s.monitor.timelines[c.findObservedTimeline()]
	if line == nil || !c.getProgress(line).isReplaced {
		return
	}
	if c.neededLease && s.isLeasePromised(c.machine) {
		s.fail("P4 stale read", "node %d answered {%v} with {%v} after a write on a successor of timeline %x", c.machine.settings.ID, c.request, c.response, line.getID())
	}
	s.counts["stale answer without a read lease"]++
}
