package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Each node is paused in turn, so one of them leads the key's shard.
func TestNodeThatMissedFenceRefusesEarlierReadPoint(t *testing.T) {
	for index := range 3 {
		runOnDeployments(t, 2, siteShape{3, 3}, func(s *simulation, p *process) {
			m, request := s.listMachines(east)[index], newFreshRead()
			if request.Get.ReadPoint = s.callOnce(p, m, newFreshRead()).GetGet().GetReadPoint(); request.Get.ReadPoint == nil {
				s.fail("setup", "the primary has refused the first read")
			}
			request.Get.ReadPoint.Binding = nil
			p.sleep(300 * time.Millisecond)
			defer s.dropMessages(func(from, to *machine, _ wire.Message) bool { return to == m && from != m })()
			resume := s.startAbsenceOfKind(m, "paused")
			s.promoteAndWrite(p)
			var answer *pb.Response
			recordAnswer := func(response *pb.Response) {
				if response.GetGet() != nil || response.GetBegin() != nil {
					answer = response
				}
			}
			s.submit(m, &pb.Request{Begin: &pb.BeginRequest{ReadPoint: request.Get.ReadPoint.CloneVT()}}, recordAnswer)
			s.submit(m, request, recordAnswer)
			resume()
			if p.sleep(time.Second); answer != nil {
				s.fail("P4 stale read", "the replaced primary has answered {%v} at an unpinned read point", answer)
			}
		})
	}
}
