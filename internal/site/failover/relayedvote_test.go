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
