package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// No node of the standby has auto_suspend_delay, so only the primary's summary opens the window.
func TestAnnouncedAutoSuspensionOpensLossWindow(t *testing.T) {
	for isAnnounced, expected := range map[bool]pb.LossWindow_Bound{false: pb.LossWindow_LAG_LIMIT, true: pb.LossWindow_OPEN_ENDED} {
		_, west := newSites(t)
		west.state.Remote.LagLimit = &wire.LagLimit{AutoSuspensionAnnounced: isAnnounced}
		procedure, err := startPromotionWithRestoredShards(west, 0)
		require.NoError(t, err)
		require.Equal(t, expected, procedure.LossWindow.Bound)
	}
}
