package sim

import (
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// findReplacedTimeline returns the timeline of site if the other one is the primary of another under a later arbiter record, or else zero.
func (s *simulation) findReplacedTimeline(site string) uint64 {
	own, other := s.monitor.siteStates[site], s.monitor.siteStates[getOtherSite(site)]
	if own == nil || other.GetMode().GetRole() != wire.Role_ROLE_PRIMARY || other.Mode.Timeline == own.Mode.Timeline ||
		!arbiter.IsHolder(other) || own.GetArbiterRecord() == nil || arbiter.Compare(other.GetArbiterRecord(), own.GetArbiterRecord()) <= 0 {
		return 0
	}
	return own.Mode.Timeline
}

// isStillReplaced takes an earlier result of findReplacedTimeline. Only a false override or lost disks can hide a replacement from the arbiters.
func (s *simulation) isStillReplaced(site string, timeline uint64) bool {
	return timeline != 0 && s.findReplacedTimeline(site) == timeline && !s.monitor.arbitration.hasFalseOverride && s.faults.historyLoss == nil
}

// checkFinalError requires that no site which had been replaced when c arrived ends the caller's retries.
func (s *simulation) checkFinalError(c *call) {
	err := c.response.Error
	isUnknownOutcome := err.GetCode() == pb.Error_OUTCOME_UNKNOWN && err.Permanent
	isAbandonedTimeline := err.GetCode() == pb.Error_SNAPSHOT_EXPIRED && strings.Contains(err.Message, "abandoned")
	if (isUnknownOutcome || isAbandonedTimeline) && s.isStillReplaced(c.machine.settings.Site, c.replacedTimeline) {
		s.fail("final error", "node %d of a replaced primary answered {%v} with {%v}", c.machine.settings.ID, c.request, c.response)
	}
}

// newPromotionCheck precedes a request to site. Its result takes the procedure that the request has got.
func (s *simulation) newPromotionCheck(site string) func(*pb.Procedure) {
	replacedTimeline, earlier := s.findReplacedTimeline(site), s.monitor.siteStates[site].GetSiteProcedure()
	return func(procedure *pb.Procedure) {
		switch {
		case procedure.GetKind() != pb.ProcedureKind_PROMOTE || procedure.State != pb.Procedure_SUCCEEDED:
		case s.isStillReplaced(site, replacedTimeline):
			s.fail("promotion result", "the replaced primary %s reported {%v}", site, procedure)
		case earlier.GetState() == pb.Procedure_SUCCEEDED && earlier.Id == procedure.Id && s.faults.historyLoss == nil:
			s.fail("promotion result", "site %s repeated the earlier result {%v}", site, procedure)
		}
	}
}
