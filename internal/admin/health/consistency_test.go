package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestPrimaryWithoutLeaseAnnouncesNoLaterRefusal(t *testing.T) {
	expectFinding(t, Kind{"reads_refused", Problem}, "refuses writes and new reads", func(site *pb.SiteStatus) {
		site.Standby.LagMs, site.ReadRefusal = 5000, "no lease; run `plimsoll standby suspend`"
	})
}

func TestLostMajorityPrecedesTheSilentLink(t *testing.T) {
	primary, standby := newHealthySite("east", pb.SiteRole_PRIMARY), newHealthySite("west", pb.SiteRole_STANDBY)
	primary.Available, primary.ControlLeader, primary.Nodes[1].Alive, primary.Nodes[2].Alive = false, 0, false, false
	standby.OtherSite, standby.LinkSilent = "east", true
	findings := CheckDeployment([]*pb.SiteStatus{standby, primary})
	require.Equal(t, "dead_nodes", findings[0].Name)
	last := findings[len(findings)-1]
	require.Equal(t, "site west has lost contact with site east, where node 1 knows no control leader", last.Message)
	require.Regexp(t, "^bring back a majority of the nodes of site east; .*plimsoll promote --dry-run", last.NextStep)
}

func TestWitnessThatHasNeverAnsweredHasNoExactSilence(t *testing.T) {
	site := &pb.SiteStatus{Witness: &pb.WitnessStatus{PeerAddress: "north:1", SilentMs: 3000}}
	require.Equal(t, "north:1, silent since this node began to ask, 3s ago", DescribeWitness(site))
	site.Witness.Build = "v1"
	require.Equal(t, "north:1, silent for 3s", DescribeWitness(site))
}
