package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRelayedVoteDoesNotCountBesideAWitnessBeforeTheFirstRecord(t *testing.T) {
	for _, witness := range []*pb.WitnessAddress{nil, {PeerAddress: "witness.invalid:1"}} {
		east, _ := newSites(t)
		east.state.Witness, east.state.Suspension = witness, &wire.Suspension{AnnouncementId: 7}
		east.state.Members = []*wire.Member{{Id: 9, Site: "other"}}
		err := (&transition{state: east.state}).announceSuspension(&pb.ProcedureRequest{RecordedAnnouncementId: 7})
		require.Equal(t, witness != nil, err != nil, "witness {%v}: %v", witness, err)
	}
}

// A primary without an arbiter record lifts its limit once the standby has returned the announcement.
func TestAnnouncedSuspensionOpensLossWindow(t *testing.T) {
	east, west := newSites(t)
	getBound := func() pb.LossWindow_Bound {
		return (&transition{Observation: west.observe(), state: west.state}).computeLossWindow().Bound
	}
	require.Equal(t, pb.LossWindow_LAG_LIMIT, getBound())
	announcing := &transition{state: east.state}
	announcing.editSuspension().AnnouncementId = 7
	east.commitState(announcing.state)
	west.step()
	require.Equal(t, pb.LossWindow_OPEN_ENDED, getBound())
}
