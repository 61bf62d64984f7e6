package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestProposalIsSecondVoteOnlyForOtherSite(t *testing.T) {
	for name, test := range map[string]struct {
		proposingSite, primarySite, actingSite string
		expected                               bool
	}{
		"reinstatement of the acting site": {west, east, east, true},
		"claim of the other site":          {west, west, east, false},
		"own claim":                        {east, east, east, false},
		"own reinstatement":                {east, west, east, false},
	} {
		s := &simulation{}
		proposal := &wire.ArbiterRecord{Term: 3, Generation: 7, ClaimId: 1, PrimarySite: test.primarySite}
		s.checkArbitration(&wire.SiteState{Site: test.proposingSite, Arbitration: &wire.Arbitration{Proposal: proposal}})
		require.Equal(t, test.expected, s.hasSecondVote(test.actingSite, proposal), name)
		proposal = proposal.CloneVT()
		proposal.Generation++
		require.False(t, s.hasSecondVote(test.actingSite, proposal), "%s, next generation", name)
	}
}
