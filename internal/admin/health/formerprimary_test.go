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
	}
}
