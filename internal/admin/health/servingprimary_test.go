package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestNoAdviceDeposesServingPrimary(t *testing.T) {
	for name, change := range map[string]func(*pb.SiteStatus){
		"silent link": func(s *pb.SiteStatus) { s.LinkSilent = true },
		"start wait":  func(s *pb.SiteStatus) { s.WaitingNodes = []*pb.WaitingNode{{Id: 2, AwaitedObservers: []uint32{3}}} },
		"not armed":   func(s *pb.SiteStatus) { s.AutoFailover = &pb.AutoFailoverStatus{Obstacle: "no witness"} },
		"handover": func(s *pb.SiteStatus) {
			s.Role, s.FenceReason = pb.SiteRole_FENCED, "a switchover; "+wire.FormatOverrideCommand("promote --force")
		},
	} {
		primary, other := newHealthySite("east", pb.SiteRole_PRIMARY), newHealthySite("west", pb.SiteRole_STANDBY)
		change(other)
		findings := CheckDeployment([]*pb.SiteStatus{primary, other})
		require.NotEmpty(t, findings, name)
		require.NotRegexp(t, "plimsoll promote|allow-unreported-loss", fmt.Sprint(findings), name)
		primary.Available = false
		require.Contains(t, fmt.Sprint(CheckDeployment([]*pb.SiteStatus{primary, other})), "plimsoll promote", name)
	}
}

func TestFencedSiteIsAdvisedToRejoin(t *testing.T) {
	site := newHealthySite("east", pb.SiteRole_FENCED)
	site.LinkSilent = true
	advice := fmt.Sprint(CheckSite(site))
	require.Contains(t, advice, "plimsoll rejoin")
	require.NotContains(t, advice, "plimsoll promote")
}
