package health

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestFormerPrimaryWithoutControlLeaderIsToldToRecover(t *testing.T) {
	for _, role := range []pb.SiteRole{pb.SiteRole_PRIMARY, pb.SiteRole_FENCED} {
		former, promoted := newChangedPrimary(isolateNode), newHealthySite("west", pb.SiteRole_PRIMARY)
		former.Role, former.Timeline, former.Timelines = role, 1, []uint64{1}
		promoted.Timeline, promoted.Timelines = 2, []uint64{1, 2}
		findings := CheckDeployment([]*pb.SiteStatus{former, promoted})
		index := slices.IndexFunc(findings, func(finding Finding) bool { return finding.Name == "no_control_leader" })
		require.Regexp(t, "node recover.*rejoin", findings[index].NextStep, role)
		for _, finding := range findings {
			require.NotEqual(t, twoPrimariesStep, finding.NextStep, finding.Message)
		}
	}
}

func TestArmedStandbyIsToldToPromoteBesideSurvivingPrimaryNode(t *testing.T) {
	standby := newHealthySite("west", pb.SiteRole_STANDBY)
	standby.LinkSilent, standby.AutoFailover = true, &pb.AutoFailoverStatus{Armed: true}
	findings := CheckDeployment([]*pb.SiteStatus{newChangedPrimary(isolateNode), standby})
	index := slices.IndexFunc(findings, func(finding Finding) bool { return finding.Name == "link_silent" })
	require.Regexp(t, "does not take over by itself.*promote --dry-run --site west", findings[index].NextStep)
}

func TestPendingEntryCountIsPartialUntilRejoin(t *testing.T) {
	site := newHealthySite("west", pb.SiteRole_PRIMARY)
	site.PendingLostTransactionCount, site.Standby = 3, &pb.StandbyStatus{}
	site.SiteProcedure = &pb.Procedure{LossWindow: &pb.LossWindow{Bound: pb.LossWindow_LAG_LIMIT}}
	predicate, _ := checkPendingEntries(site)
	require.Contains(t, predicate, "3 pending entries in the reconciliation log so far")
	site.Standby.VisibleCut = 1
	predicate, _ = checkPendingEntries(site)
	require.NotContains(t, predicate, "so far")
}
