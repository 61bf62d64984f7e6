package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

func TestRestartedExportKeepsGapFreeChunks(t *testing.T) {
	whole := bookingExport{version: version.V5, isBaseStale: true, followsNoGap: true}
	for name, test := range map[string]struct {
		first, second bookingExport
		expectedCount uint64
	}{
		"after a whole export": {whole, bookingExport{version: version.V5, isBaseStale: true}, 2},
		"after the standby's":  {bookingExport{version: version.V5, isFromStandby: true}, bookingExport{version: version.V5, isBaseStale: true}, 3},
		// The second export lowers the fork, which must replace the first one's.
		"from a second history": {whole, bookingExport{version: version.V5, isBaseStale: true, isRemote: true}, 3},
	} {
		s := newMemorySite(t)
		s.timelines[1].FollowsLostHistory = true
		s.collectBookings(test.first, 110, 120)
		s.collectBookings(test.second, 110, 120)
		s.mergeRow(120, "put bookings 2")
		summary, err := s.log.Summarize(t.Context())
		require.NoError(t, err)
		require.Equal(t, test.expectedCount, summary.PendingCount, name)
		require.False(t, s.getFirstEntry().OnlyFromStandby, name)
	}
}
