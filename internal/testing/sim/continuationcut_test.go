package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The restore loses a commit that the standby never had. The batches of the continuation then arrive before the summary that names it.
func TestStandbyServesNoLostMinTimestampBeforeContinuation(t *testing.T) {
	runOnDeployments(t, 2, siteShape{3, 3}, func(s *simulation, p *process) {
		machines, key := s.listMachines(east), s.findKeyOfFirstShard(paddingPrefix)
		healLink := s.dropMessages(isBetweenSites)
		p.sleep(500 * time.Millisecond)
		backups := s.copyDisks(p, machines, false)
		s.requirePut(p, machines[0], key)
		lost := s.callOnce(p, machines[0], newFreshRead()).GetGet().GetReadPoint()
		crashMachines(machines...)
		s.recordHistoryLoss(&historyLoss{survivor: east})
		healSummaries := s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
			return from.settings.Site == east && wire.FindRestoreLimit(heartbeat.GetSummary().GetTimelines(), lost.Timeline) != kv.MaxTimestamp
		})
		// The commit's batch may still be in flight.
		p.sleep(time.Second)
		healLink()
		s.restoreSite(p, machines, backups)
		s.waitForCondition(p, "the continuation", func() bool { return s.monitor.siteStates[east].GetClientTimeline() != lost.Timeline })
		read := func() *pb.Response {
			point := &pb.ReadPoint{Standby: true, AnyAge: true, Timeline: lost.Timeline, MinTimestamp: lost.Timestamp}
			return s.callOnce(p, s.listMachines(west)[0], &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{key}, ReadPoint: point}})
		}
		if response := read(); response.GetGet() != nil {
			s.fail("P5 standby read", "the standby has answered {%v} for the lost min_timestamp %d", response, lost.Timestamp)
		}
		healSummaries()
		s.requireService(p, east)
		if response := read(); response.GetError().GetCode() != pb.Error_SNAPSHOT_EXPIRED {
			s.fail("P5 standby read", "the standby has answered {%v} after the summary, expected SNAPSHOT_EXPIRED", response)
		}
	})
}
