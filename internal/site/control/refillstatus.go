package control

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The rate of a refill is the mean over rateSampleCount intervals.
const (
	rateSampleInterval = time.Second
	rateSampleCount    = 15
)

// refillMeter sums the row diffs of a standby's shards, until none is running.
type refillMeter struct {
	// running has the bytes that each fetching shard has reported last.
	running map[uint32]uint64
	// finishedBytes is the size of finishedCount diffs.
	finishedBytes, finishedCount uint64
	rate                         rateMeter
	// status is nil while no diff is running.
	status *pb.RefillStatus
}

type refillSample struct {
	time          time.Duration
	receivedBytes uint64
}

func (m *refillMeter) update(table shardTable, now time.Duration) {
	var fetching []*shardEntry
	for index := range table {
		entry := &table[index]
		if byteCount := m.running[uint32(index)]; byteCount > entry.GetRefillReceivedBytes() {
			m.finishedBytes, m.finishedCount = m.finishedBytes+byteCount, m.finishedCount+1
		}
		if entry.GetRefill() == wire.Refill_REFILL_FETCHING {
			fetching = append(fetching, entry)
		}
	}
	if len(fetching) == 0 {
		*m = refillMeter{}
		return
	}
	status := &pb.RefillStatus{ShardCount: uint32(len(fetching)), ReceivedBytes: m.finishedBytes, RemainingBytes: m.estimateRemainingBytes(fetching)}
	m.running, m.status = map[uint32]uint64{}, status
	for _, entry := range fetching {
		m.running[entry.Shard] = entry.RefillReceivedBytes
		status.ReceivedBytes += entry.RefillReceivedBytes
		status.Nodes = append(status.Nodes, uint32(entry.leader))
	}
	slices.Sort(status.Nodes)
	status.Nodes = slices.Compact(status.Nodes)
	m.rate.setRate(status, now)
}

// estimateRemainingBytes gives the mean size of the others to a diff that has not started, or has exceeded its own estimate.
func (m *refillMeter) estimateRemainingBytes(fetching []*shardEntry) (remainingBytes uint64) {
	knownBytes, knownCount := m.finishedBytes, m.finishedCount
	for _, entry := range fetching {
		if entry.RefillExpectedBytes > entry.RefillReceivedBytes {
			knownBytes, knownCount = knownBytes+entry.RefillExpectedBytes, knownCount+1
		}
	}
	for _, entry := range fetching {
		expectedBytes := entry.RefillExpectedBytes
		if expectedBytes <= entry.RefillReceivedBytes {
			expectedBytes = max(knownBytes/max(knownCount, 1), entry.RefillReceivedBytes)
		}
		remainingBytes += expectedBytes - entry.RefillReceivedBytes
	}
	return remainingBytes
}

// rateMeter has the recent samples of one transfer.
type rateMeter struct{ samples []refillSample }

// setRate sets BytesPerSecond and RemainingMs of status.
func (m *rateMeter) setRate(status *pb.RefillStatus, now time.Duration) {
	if count := len(m.samples); count == 0 || now-m.samples[count-1].time >= rateSampleInterval {
		m.samples = append(m.samples[max(0, count-rateSampleCount):], refillSample{now, status.ReceivedBytes})
	}
	if len(m.samples) > 1 {
		status.BytesPerSecond = uint64(float64(status.ReceivedBytes-m.samples[0].receivedBytes) / (now - m.samples[0].time).Seconds())
	}
	if status.BytesPerSecond > 0 {
		status.RemainingMs = status.RemainingBytes * 1000 / status.BytesPerSecond
	}
}
