package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func addVotingWitness(site *pb.SiteStatus) *pb.WitnessStatus {
	site.Witness = &pb.WitnessStatus{PeerAddress: "north:1", Reachable: true, Enrolled: true}
	return site.Witness
}

func TestWitnessThatCannotVoteIsAProblem(t *testing.T) {
	site := newHealthySite("east", pb.SiteRole_PRIMARY)
	addVotingWitness(site).CertificateExpiryUnixMs = time.Now().Add(2 * CertificateWarningPeriod).UnixMilli()
	require.Empty(t, CheckSite(site))
	expectFinding(t, Kind{"witness_unreachable", Problem}, "north:1, on node 1: wrong deployment", func(site *pb.SiteStatus) {
		witness := addVotingWitness(site)
		witness.Reachable, witness.Refusal = false, "wrong deployment"
	})
	expectFinding(t, Kind{"witness_not_enrolled", Problem}, "does not vote", func(site *pb.SiteStatus) { addVotingWitness(site).Enrolled = false })
	expectFinding(t, Kind{"expiring_witness_certificate", Warning}, "valid only until", func(site *pb.SiteStatus) {
		addVotingWitness(site).CertificateExpiryUnixMs = time.Now().Add(time.Hour).UnixMilli()
	})
}

func TestOlderWitnessIsAWarning(t *testing.T) {
	setVersions := func(site *pb.SiteStatus, witnessVersion uint32) {
		site.DeploymentVersion, addVotingWitness(site).BinaryVersion = 5, witnessVersion
		for _, node := range site.Nodes {
			node.BinaryVersion = 5
		}
	}
	expectFinding(t, Kind{"older_witness", Warning}, "only deployment version 4", func(site *pb.SiteStatus) { setVersions(site, 4) })
	for _, witnessVersion := range []uint32{0, 5, 6} {
		site := newHealthySite("east", pb.SiteRole_PRIMARY)
		setVersions(site, witnessVersion)
		require.Empty(t, CheckSite(site), "witness version %d", witnessVersion)
	}
}

func TestWitnessThatIsOnlyInTheFileIsAWarning(t *testing.T) {
	site, configured := newHealthySite("east", pb.SiteRole_PRIMARY), &pb.WitnessAddress{PeerAddress: "north:1"}
	require.Empty(t, CheckConfiguredWitness(site, nil))
	require.Len(t, CheckConfiguredWitness(site, configured), 1)
	addVotingWitness(site)
	require.Empty(t, CheckConfiguredWitness(site, configured))
	require.Len(t, CheckConfiguredWitness(site, nil), 1)
}
