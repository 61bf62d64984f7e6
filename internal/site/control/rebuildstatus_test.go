package control

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRebuildMeterEstimatesTheRestFromOtherNodesTables(t *testing.T) {
	const shardCount, replicaBytes = 4, 100
	var meter rebuildMeter
	for second, step := range []struct {
		copiedBytes uint64
		expected    *pb.RefillStatus
	}{
		{0, nil},
		{50, &pb.RefillStatus{ShardCount: 4, Nodes: []uint32{3}, ReceivedBytes: 50, RemainingBytes: 350}},
		{150, &pb.RefillStatus{ShardCount: 3, Nodes: []uint32{3}, ReceivedBytes: 150, RemainingBytes: 250, BytesPerSecond: 100, RemainingMs: 2500}},
		{400, nil},
	} {
		var reports []*wire.ShardReport
		for shard := range uint64(shardCount) {
			reports = append(reports, &wire.ShardReport{Synchronized: []uint32{1, 2}})
			if shard < step.copiedBytes/replicaBytes {
				reports[shard].Synchronized = []uint32{1, 2, 3}
			}
		}
		meter.update(map[uint32]*rebuildNode{
			1: {dataBytes: shardCount * replicaBytes, catchUpBytes: 7000}, 2: {dataBytes: shardCount * replicaBytes},
			3: {dataBytes: step.copiedBytes, catchUpBytes: 9000 + step.copiedBytes},
		}, slices.Repeat([]*wire.Placement{{Nodes: []uint32{1, 2, 3}}}, shardCount), newTableOfNode5(0, reports...), time.Duration(second)*time.Second)
		if !proto.Equal(meter.status, step.expected) {
			t.Errorf("after %d bytes the status is {%v}, expected {%v}", step.copiedBytes, meter.status, step.expected)
		}
	}
}
