package health

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestFixedSettingsThatDifferAreProblems(t *testing.T) {
	expectFinding(t, Kind{"peer_refusal", Problem}, "to node 4: shard_count", func(s *pb.SiteStatus) {
		s.PeerRefusals = []*pb.PeerRefusal{{Node: 4, Reason: "shard_count cannot change"}}
	})
	expectFinding(t, Kind{"other_site_conflict", Problem}, "sites.role", func(s *pb.SiteStatus) { s.OtherSiteConflict = "the same sites.role" })
}

func TestUnfinishedChangesAreWarnings(t *testing.T) {
	expectFinding(t, Kind{"lag_limits_differ", Warning}, "10s, although it is 30s on node 2", func(s *pb.SiteStatus) {
		s.Nodes[0].LagLimitMs, s.Nodes[1].LagLimitMs = 10_000, 30_000
	})
	expectFinding(t, Kind{"ignored_replica_count", Warning}, "to 5", func(s *pb.SiteStatus) { s.IgnoredReplicaCount = 5 })
	setVersions := func(versions ...uint32) func(*pb.SiteStatus) {
		return func(s *pb.SiteStatus) {
			s.DeploymentVersion = 1
			for index, node := range s.Nodes {
				node.BinaryVersion = versions[index]
			}
		}
	}
	expectFinding(t, Kind{"upgrade_unfinished", Warning}, "mixed versions", setVersions(2, 1, 1))
	expectFinding(t, Kind{"upgrade_unfinished", Warning}, "is at deployment version 1", setVersions(2, 2, 2))
}
