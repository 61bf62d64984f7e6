package sim

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
)

// recordSuspension continues request, which the node with the status own has refused with announcement.
// It evaluates the other site's replies as the CLI does. Without a record the operator may use the override, unless the CLI would refuse that.
func (s *simulation) recordSuspension(p *process, own *pb.SiteStatus, request *pb.ProcedureRequest, announcement *pb.Procedure) {
	request = request.CloneVT()
	record := adminclient.NewSuspensionRecord(own, announcement)
	for _, m := range s.listMachines(getOtherSite(own.Site)) {
		i := m.instance
		if i == nil || record.IsFinal() || s.drawChance(0.2) {
			continue
		}
		s.observeLimitRequest(record.NewRequest(false))
		var status *pb.SiteStatus
		reply := awaitResult(p, clientTimeout, func(complete func(*pb.Procedure)) {
			i.loops[actor.Agent].Post(func() {
				status = i.node.Agent.GetStatus()
				i.node.Agent.StartProcedure(record.NewRequest(false), func(procedure *pb.Procedure, _ error) { complete(procedure) })
			})
		})
		if reply != nil && !adminclient.IsFromNonMember(status) {
			record.Add(status, reply, nil)
		}
	}
	switch {
	case record.Check() == nil:
		s.counts["suspension recorded by the operator"]++
		record.AddProof(request)
	case record.Refusal != nil && request.Kind == pb.ProcedureKind_SUSPEND_STANDBY, !s.drawChance(0.3):
		return
	default:
		request.AllowUnreportedLoss, s.faults.mayExceedLagLimit = true, true
	}
	s.startProcedure(own.Site, request)
}
