package rowdiff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestSourceReleasesSnapshotOfSilentTarget(t *testing.T) {
	x := startTransfer(t)
	x.countCopies = func() int { return 0 }
	body, err := x.targetStore.NewImport(0).NextRequest()
	require.NoError(t, err)
	openTransfer := func(id uint64, target kv.NodeID, timeline uint64) {
		x.source.Serve(target, &wire.DiffRequest{TransferId: id, Sequence: 1, Body: body, Timeline: timeline}, func() (Offer, bool) {
			return Offer{Snapshot: x.sourceStore.Freeze(), OnProgress: func() {}, OutlastsOutage: true}, true
		})
	}
	listTransfers := func() (ids []uint64) {
		for _, e := range x.source.exports {
			ids = append(ids, e.id)
		}
		return ids
	}
	openTransfer(1, 7, 0)
	openTransfer(2, 8, 0)
	openTransfer(3, 9, 1)
	// Node 7 has restarted.
	openTransfer(4, 7, 0)
	x.env.Advance(x, time.Second)
	x.source.ReleaseForSpace()
	require.Equal(t, []uint64{1, 2, 3, 4}, listTransfers())
	x.env.Advance(x, timing.DiffStallTimeout)
	require.Equal(t, []uint64{2, 3, 4}, listTransfers())
	x.source.ReleaseForSpace()
	require.Equal(t, []uint64{3}, listTransfers())
}
