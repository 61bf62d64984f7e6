package health

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestRefillShowsProgressAndEnd(t *testing.T) {
	expectFinding(t, Kind{"refill_running", Warning}, "on node 5: 22 MB received, 4.0 MB/s, about 300 MB and 1m15s remain", func(s *pb.SiteStatus) {
		s.Role, s.Standby = pb.SiteRole_STANDBY, &pb.StandbyStatus{Refill: &pb.RefillStatus{
			ShardCount: 2, Nodes: []uint32{5}, ReceivedBytes: 22e6, BytesPerSecond: 4e6, RemainingBytes: 300e6, RemainingMs: 75_000,
		}}
	})
}

func TestUnderReplicationShowsProgressOfRebuild(t *testing.T) {
	expectFinding(t, Kind{"under_replicated_shards", Problem}, "copying to node 3: 2.0 GB received, 400 MB/s, about 24 GB and 1m0s remain", func(s *pb.SiteStatus) {
		s.Shards[0].Synchronized = s.Shards[0].Synchronized[:1]
		s.Rebuild = &pb.RefillStatus{Nodes: []uint32{3}, ReceivedBytes: 2e9, BytesPerSecond: 400e6, RemainingBytes: 24e9, RemainingMs: 60_000}
	})
}

func TestAutoSuspensionOnSomeNodesIsAWarning(t *testing.T) {
	expectFinding(t, Kind{"ignored_auto_suspension", Warning}, "node 4,5 lacks it", func(s *pb.SiteStatus) {
		s.Standby = &pb.StandbyStatus{NodesWithoutAutoSuspension: []uint32{4, 5}}
	})
}
