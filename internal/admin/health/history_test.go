package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestDifferentHistoriesAreAProblem(t *testing.T) {
	kind := Kind{"diverged_history", Problem}
	expectFinding(t, kind, "from site west in shard 3", func(s *pb.SiteStatus) { s.DivergedShards = []uint32{3} })
	expectFinding(t, kind, "has lost commits", func(s *pb.SiteStatus) { s.Role, s.PrimaryLostHistory = pb.SiteRole_FENCED, true })
}

func TestSiteWithTwoMajoritiesHasOnlyItsRemedyAsNextStep(t *testing.T) {
	site := newHealthySite("east", pb.SiteRole_FENCED)
	site.HasTwoMajorities, site.FenceReason = true, "two majorities; run `plimsoll site detach`"
	site.LaggingControlNodes, site.Shards[0].Synchronized = []uint32{1}, []uint32{2, 3}
	expected := Finding{Kind{"fenced", Problem}, "east", "site east is fenced and serves nothing: two majorities", "run `plimsoll site detach`"}
	require.Equal(t, []Finding{expected}, CheckSite(site))
}
