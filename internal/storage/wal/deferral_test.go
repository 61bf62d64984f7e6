package wal_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestDeferrableBatchSharesTheNextSyncOrWaitsForMaxDeferral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frameCount, index := 0, uint64(0)
		log := openLog(t, vfs.NewMem(), "log", wal.Options{SegmentBytes: 1 << 20, OnWrite: func(time.Duration, int) { frameCount++ }})
		// measureDelay appends one batch per element, a quarter of MaxDeferral apart, and returns the delay of the first.
		measureDelay := func(areDeferrable ...bool) time.Duration {
			start, delays := time.Now(), make(chan time.Duration, len(areDeferrable))
			for _, isDeferrable := range areDeferrable {
				index++
				batch := makeBatch(testGroup, index, 10)
				batch.IsDeferrable = isDeferrable
				log.Append(batch, func() { delays <- time.Since(start) })
				time.Sleep(wal.MaxDeferral / 4)
			}
			time.Sleep(2 * wal.MaxDeferral)
			synctest.Wait()
			return <-delays
		}
		require.Zero(t, measureDelay(false))
		require.Equal(t, wal.MaxDeferral, measureDelay(true, true, true))
		require.Equal(t, wal.MaxDeferral/2, measureDelay(true, true, false))
		require.Equal(t, 3, frameCount)
	})
}
