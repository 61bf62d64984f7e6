package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

func TestLargeCommitsArePacedBesideCallerAboveBaseQuota(t *testing.T) {
	const mediumBytes, largeBytes, largeCount = 20_000, 1 << 20, 64
	// startLargeCommits returns an error unless the pacer delays one of them, in the period after mediumCount commits of another caller.
	startLargeCommits := func(mediumCount int) error {
		var pacer writePacer
		medium, large := &Call{caller: pacer.callers.GetCaller("billing"), byteCount: mediumBytes}, &Call{caller: pacer.callers.GetCaller("customs"), byteCount: largeBytes}
		for range mediumCount {
			medium.caller.RequestCount.Add(1)
			pacer.tryAcquire(medium)
		}
		pacer.advanceClock(time.Unix(0, int64(pacingPeriod)), pacingPeriod)
		for range largeCount {
			if !pacer.tryAcquire(large) {
				return nil
			}
		}
		return fmt.Errorf("none of %d large commits was paced beside %d commits of %d bytes", largeCount, mediumCount, mediumBytes)
	}
	requireEqual(t, "the result below the base quota", startLargeCommits(minQuotaBytes/mediumBytes), nil)
	knownissue.RequireFailure(t, "none of 64 large commits was paced", startLargeCommits(2*minQuotaBytes/mediumBytes))
}

func TestLargestCommitIsAdmittedInTimeBesideMediumWriters(t *testing.T) {
	const timeout, step, clientsPerSize = 30 * time.Second, 10 * time.Millisecond, 8
	// admitLargestCommits returns an error unless each of two consecutive largest commits is admitted within timeout.
	// Each of mediumSizes has one caller, whose clients commit that many bytes in closed loops.
	admitLargestCommits := func(mediumSizes ...int) error {
		var reservation oversizedReservation
		var callers CallerTable
		sizes := append(slices.Repeat(mediumSizes, clientsPerSize), kv.MaxTransactionBytes)
		startTimes, largest := make([]time.Duration, len(sizes)), len(sizes)-1
		for now, admittedCount := step, 0; admittedCount < 2; now += step {
			if now-startTimes[largest] > timeout {
				return fmt.Errorf("commit %d of %d bytes was refused for %v", admittedCount+1, sizes[largest], timeout)
			}
			for client, byteCount := range sizes {
				caller, priority := callers.GetCaller(fmt.Sprint(byteCount)), uint64(startTimes[client])+uint64(client+1)
				if reservation.tryAdmitImmediately(caller, priority, byteCount, now) || reservation.tryAdmit(priority, byteCount, now) {
					if startTimes[client] = now; client == largest {
						admittedCount++
					}
				}
			}
		}
		return nil
	}
	requireEqual(t, "the result beside one size class", admitLargestCommits(1<<20), nil)
	knownissue.RequireFailure(t, "commit 2 of 16777216 bytes was refused for 30s", admitLargestCommits(200_000, 400_000, 1<<20))
}

func TestCatalogKeyIsNotSentBelowVersion6(t *testing.T) {
	h := newHarness(t, func(_ *Config, site *wire.SiteState) { site.DeploymentVersion = uint32(version.V5) })
	var failure error
	if result := h.submit(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{kv.CatalogKey(0)}}}); result.GetError() == nil {
		read := takeMessages[*wire.Read](h, 1)[0].Message
		failure = fmt.Errorf("the key %q was sent to shard %d, whose leader may place it elsewhere", read.Keys[0], read.Shard)
	}
	knownissue.RequireFailure(t, "was sent to shard 0", failure)
}
