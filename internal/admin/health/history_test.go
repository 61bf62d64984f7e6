package health

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestDifferentHistoriesAreAProblem(t *testing.T) {
	kind := Kind{"diverged_history", Problem}
	expectFinding(t, kind, "from site west in shard 3", func(s *pb.SiteStatus) { s.DivergedShards = []uint32{3} })
	expectFinding(t, kind, "has lost commits", func(s *pb.SiteStatus) { s.Role, s.PrimaryLostHistory = pb.SiteRole_FENCED, true })
}
