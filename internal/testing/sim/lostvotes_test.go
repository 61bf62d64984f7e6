package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRepairKeepsEvidenceOnlyForUnrecordedInstance(t *testing.T) {
	t.Parallel()
	const primaryID, recordedID, attachedID, laterID = 1, 2, 3, 4
	for _, hasLostDisk := range []bool{false, true} {
		var followsLoss, laterFollowsLoss bool
		require.NoError(t, checkScript(Options{standbyShapes: []siteShape{{1, 1}}}, func(s *simulation, _ *process) {
			m := s.listMachines(west)[0]
			s.monitor.siteStates[east] = &wire.SiteState{
				InstanceId: primaryID, Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}, Attachment: &wire.Attachment{InstanceId: attachedID},
				Arbitration: &wire.Arbitration{Record: &wire.ArbiterRecord{PrimaryInstanceId: primaryID, StandbyInstanceId: recordedID}},
			}
			s.monitor.arbitration.lostVotes.controlNodes = map[string][]uint32{west: {uint32(m.settings.ID)}}
			m.hasUnrepairedDisk = hasLostDisk
			s.recordRepair(west)
			followsLoss, laterFollowsLoss = s.followsLostControlDisks(west, attachedID), s.followsLostControlDisks(west, laterID)
			panic(endOfScript)
		}))
		require.Equal(t, hasLostDisk, followsLoss)
		require.False(t, laterFollowsLoss)
	}
}
