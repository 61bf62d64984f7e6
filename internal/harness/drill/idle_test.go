package drill_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/drill/drilltest"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// TestIdleShardsDoNotHoldTheCutBack is not a scenario, because freight leaves no shard idle.
func TestIdleShardsDoNotHoldTheCutBack(t *testing.T) {
	const lagLimit = 2 * time.Second
	drilltest.AcquireTrialSlot(t)
	cluster := localclustertest.Start(t, localcluster.Options{LagLimit: lagLimit})
	database, ctx := localclustertest.OpenClient(t, cluster), t.Context()
	require := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	writeAndWaitForStandby := func() {
		var write client.OneShot
		write.Add([]byte("probe"), 1)
		result, err := database.Commit(ctx, &write)
		require(err)
		_, err = database.WaitForStandby(ctx, result)
		require(err)
	}
	setCut := func(isCut bool) (shippedBytes int64) {
		status, err := cluster.UpdateLink(ctx, func(link *localcluster.Link) { link.EastToWest.IsCut, link.WestToEast.IsCut = isCut, isCut })
		require(err)
		return status.EastToWestBytes
	}

	writeAndWaitForStandby()
	time.Sleep(2 * lagLimit)
	writeAndWaitForStandby()

	// The streams stop after 3 seconds of silence, so a longer cut adds nothing to send.
	setCut(true)
	time.Sleep(4 * lagLimit)
	bytesBefore := setCut(false)
	writeAndWaitForStandby()
	if shippedBytes := setCut(false) - bytesBefore; shippedBytes > 1<<20 {
		t.Errorf("%d bytes crossed the link to catch up on no commits", shippedBytes)
	}
}
