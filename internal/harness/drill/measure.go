package drill

import (
	"context"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

const (
	// valueCompressionRatio is that of the freight workload's values.
	valueCompressionRatio = 2
	// maxTransferRatio is the target for transferred_bytes over missed_bytes.
	maxTransferRatio = 2
	// closeRequestInterval is longer than most resolutions, so that those run undisturbed.
	closeRequestInterval = time.Second
)

// recordCatchUp records a catch-up that has just ended. It began when
// Session.CommittedBytes was bytesBefore, and concerned the given share of all shards.
func (t *trial) recordCatchUp(bytesBefore int64, share float64, transferredBytes float64) {
	missedBytes := float64(t.session.CommittedBytes()-bytesBefore) * share
	t.logf("caught up: %.0f bytes missed, %.0f bytes transferred", missedBytes, transferredBytes)
	if t.report.TransferredBytes == nil || transferredBytes/missedBytes > *t.report.TransferredBytes / *t.report.MissedBytes {
		t.report.MissedBytes, t.report.TransferredBytes = &missedBytes, &transferredBytes
	}
	t.report.addTarget("transferred_bytes_per_missed_byte", transferredBytes/missedBytes, maxTransferRatio)
	// Missing the target is slow. Exceeding it by half of the older data is a copy.
	if copyBytes := float64(bytesBefore) * share / valueCompressionRatio; transferredBytes > maxTransferRatio*missedBytes+copyBytes/2 {
		t.addViolation(checker.IncrementalRejoin, "%.0f bytes were transferred for %.0f missed bytes, and a copy of the older data takes about %.0f",
			transferredBytes, missedBytes, copyBytes)
	}
}

// measureResolution waits until every transaction that was prepared before the
// call is decided. A majority has been reachable since start. The watermark, as
// observer reports it, passes a timestamp only when no earlier vote is in doubt.
func (t *trial) measureResolution(start time.Duration, observer kv.NodeID) {
	timestamp := uint64(t.fetchTimestamp())
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	go requestCloseRecords(ctx, t.database)
	t.waitForStatus(observer, "the watermark to pass the prepared transactions", func(status *pb.SiteStatus) bool { return status.Watermark >= timestamp })
	resolution := checker.Interval{Start: start, End: t.getTime()}
	t.resolutions = append(t.resolutions, resolution)
	raiseFigure(&t.report.InDoubtResolutionMs, new(toMilliseconds(resolution.End-start)))
	t.logf("no earlier transaction is in doubt after %v", (resolution.End - start).Round(time.Millisecond))
}

// requestCloseRecords opens snapshots until one succeeds or ctx ends. While the standby's cut stands
// still, leaders close timestamps only on request, and the watermark would stop with nothing in doubt.
// A close record cannot raise the watermark past an undecided vote.
func requestCloseRecords(ctx context.Context, database *client.Client) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(closeRequestInterval):
		}
		if snapshot, err := database.OpenSnapshot(ctx, client.SnapshotOptions{Unconfirmed: true, TTL: closeRequestInterval}); err == nil {
			_ = snapshot.Close() // A snapshot that is not released expires.
			return
		}
	}
}

// recordRecovery records how long after faultOffset, a time of t.load, the commit
// rate was back at 90% of the offered rate for half a second.
func (t *trial) recordRecovery(faultOffset time.Duration) {
	const target = 2 * time.Second
	offset, _ := t.findRecovery(faultOffset, 0.9)
	t.report.addTarget("recovery_ms", toMilliseconds(offset-faultOffset), toMilliseconds(target))
}

// findRecovery returns the first time of t.load after faultOffset from which the commit
// rate has been at the given share of the offered rate for half a second, or else a lower bound.
func (t *trial) findRecovery(faultOffset time.Duration, share float64) (offset time.Duration, isFound bool) {
	const windowLength = 5
	timeline := t.load.GetTimeline()
	required := share * t.options.Rate * bench.TimelineInterval.Seconds()
	index := int(faultOffset/bench.TimelineInterval) + 1
	for ; index+windowLength <= len(timeline); index++ {
		window := timeline[index : index+windowLength]
		// The first interval must qualify by itself, or the burst after a stall would hide the stall.
		if float64(window[0]) >= required && float64(sumCounts(window)) >= required*windowLength && !slices.Contains(window, 0) {
			break
		}
	}
	return time.Duration(index) * bench.TimelineInterval, index+windowLength <= len(timeline)
}

// measureCommitRate returns the rate of acknowledged freight commits in the next duration.
func (t *trial) measureCommitRate(duration time.Duration) float64 {
	first := len(t.load.GetTimeline())
	t.sleep(duration + bench.TimelineInterval)
	window := t.load.GetTimeline()[first:]
	return float64(sumCounts(window)) / (time.Duration(len(window)) * bench.TimelineInterval).Seconds()
}

func sumCounts(counts []uint64) (sum uint64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
