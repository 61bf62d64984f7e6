package sim

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
)

// recordSuspension continues request, which site has refused because the link has not carried announcementID.
// As the CLI does, it asks the other site's nodes in turn. If too few answer, the operator may use the override.
func (s *simulation) recordSuspension(p *process, site string, request *pb.ProcedureRequest, announcementID uint64) {
	request = request.CloneVT()
	var recordedNodes []uint32
	for _, m := range s.listMachines(getOtherSite(site)) {
		i := m.instance
		if i == nil || s.drawChance(0.2) {
			continue
		}
		record := awaitResult(p, clientTimeout, func(complete func(*pb.Procedure)) {
			i.loops[actor.Agent].Post(func() {
				i.node.Agent.StartProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_RECORD_SUSPENSION}, func(procedure *pb.Procedure, _ error) { complete(procedure) })
			})
		})
		if record.GetState() != pb.Procedure_SUCCEEDED {
			continue
		}
		recordedNodes = append(recordedNodes, uint32(m.settings.ID))
		if adminclient.IsRecordComplete(record, recordedNodes) {
			s.counts["suspension recorded by the operator"]++
			request.RecordedAnnouncementId = announcementID
			break
		}
	}
	if request.RecordedAnnouncementId != announcementID {
		if request.AllowUnreportedLoss = s.drawChance(0.3); !request.AllowUnreportedLoss {
			return
		}
		s.faults.mayExceedLagLimit = true
	}
	s.startProcedure(site, request)
}
