package server_test

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// measurePutRate returns the Puts per second of writerCount closed loops, after a warm-up.
func measurePutRate(b *testing.B, database *client.Client, writerCount, valueBytes int, duration time.Duration) float64 {
	value, start := make([]byte, valueBytes), time.Now().Add(2*time.Second)
	rand.Read(value)
	var putCount atomic.Int64
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := 0; time.Since(start) < duration; index++ {
				assert.NoError(b, database.Put(b.Context(), fmt.Appendf(nil, "%d/%d/%d", valueBytes, writer, index%16), value))
				if elapsed := time.Since(start); elapsed > 0 && elapsed < duration {
					putCount.Add(1)
				}
			}
		})
	}
	writers.Wait()
	return float64(putCount.Load()) / duration.Seconds()
}

// BenchmarkSmallCallerBesideLargeWrites measures 4 writers of 200 bytes, alone and beside another caller's 16 writers of 1 MiB.
func BenchmarkSmallCallerBesideLargeWrites(b *testing.B) {
	cluster := localclustertest.Start(b, localcluster.Options{UseTLS: true, ShardCount: 64, MaxProcs: 4, Budgets: config.Budgets{Memory: 2 * config.GiB}})
	openClient := func(name string) *client.Client {
		settings, err := cluster.LoadClientConfig()
		require.NoError(b, err)
		settings.Token, err = security.Directory(cluster.Config().Security.TLSDirectory).CreateToken(name, security.RoleWrite)
		require.NoError(b, err)
		database, err := client.Open(b.Context(), settings)
		require.NoError(b, err)
		b.Cleanup(func() { database.Close() })
		return database
	}
	small, large := openClient("billing"), openClient("customs")
	const duration = 6 * time.Second
	var aloneSum, besideSum, largeSum float64
	for b.Loop() {
		aloneSum += measurePutRate(b, small, 4, 200, duration)
		largeRate := make(chan float64)
		go func() { largeRate <- measurePutRate(b, large, 16, 1<<20, duration) }()
		besideSum += measurePutRate(b, small, 4, 200, duration)
		largeSum += <-largeRate
	}
	b.ReportMetric(aloneSum/float64(b.N), "alone-commits/s")
	b.ReportMetric(besideSum/float64(b.N), "beside-commits/s")
	b.ReportMetric(largeSum/float64(b.N), "large-MiB/s")
}
