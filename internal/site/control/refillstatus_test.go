package control

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func newTableOfNode5(now time.Duration, reports ...*wire.ShardReport) shardTable {
	table := make(shardTable, len(reports))
	for shard, report := range reports {
		report.Shard = uint32(shard)
		table.record(5, report, now)
	}
	return table
}

func TestRefillMeterCountsFinishedRunningAndWaitingShards(t *testing.T) {
	newReport := func(receivedBytes, expectedBytes uint64) *wire.ShardReport {
		return &wire.ShardReport{Refill: wire.Refill_REFILL_FETCHING, RefillReceivedBytes: receivedBytes, RefillExpectedBytes: expectedBytes}
	}
	var meter refillMeter
	meter.update(newTableOfNode5(0, newReport(0, 0), newReport(0, 0), newReport(0, 0)), 0)
	meter.update(newTableOfNode5(0, newReport(100, 100), newReport(0, 300), newReport(0, 0)), time.Second)
	meter.update(newTableOfNode5(0, &wire.ShardReport{}, newReport(100, 300), newReport(0, 0)), 2*time.Second)
	expected := &pb.RefillStatus{ShardCount: 2, Nodes: []uint32{5}, ReceivedBytes: 200, BytesPerSecond: 100, RemainingBytes: 400, RemainingMs: 4000}
	if !proto.Equal(meter.status, expected) {
		t.Errorf("the status is {%v}, expected {%v}", meter.status, expected)
	}
	if meter.update(make(shardTable, 3), 3*time.Second); meter.status != nil {
		t.Errorf("the status is {%v} without a row diff, expected none", meter.status)
	}
}

func TestStreamsAreDelayedIfMostLiveOnesAreBehindTheCrossSiteHeartbeats(t *testing.T) {
	for delayedCount, expected := range []bool{false, false, true, true} {
		// The last two shards are not streaming.
		reports := []*wire.ShardReport{{IsStreaming: true}, {IsStreaming: true}, {IsStreaming: true}, {}, {}}
		for _, report := range reports[delayedCount:3] {
			report.ResolvedTimestamp = 10
		}
		var monitor streamMonitor
		monitor.update(nil, 10, time.Second)
		if monitor.update(newTableOfNode5(2*time.Second, reports...), 20, 2*time.Second); monitor.isDelayed != expected {
			t.Errorf("isDelayed is %t with %d of 3 streams behind, expected %t", monitor.isDelayed, delayedCount, expected)
		}
	}
}
