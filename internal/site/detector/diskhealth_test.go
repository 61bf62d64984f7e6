package detector

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestVerdictExpiresWithoutWrites(t *testing.T) {
	var health diskHealth
	runFor := func(start, duration, stall time.Duration) {
		for now := start; now < start+duration; now += timing.NodeHeartbeatInterval {
			health.recordSample(wal.Stats{SyncStall: stall})
			health.endInterval(wal.Stats{})
			health.updateVerdict([]time.Duration{time.Millisecond}, now)
		}
	}
	if runFor(0, 3*time.Second, 200*time.Millisecond); !health.isSlow(3 * time.Second) {
		t.Fatal("the disk is not slow after 3 s of slow writes")
	}
	if runFor(3*time.Second, 6*time.Second, 0); health.isSlow(9 * time.Second) {
		t.Fatal("the disk is still slow after 6 s without a write")
	}
}

func TestStallIsReportedUntilPeersEqualWriteHasEnded(t *testing.T) {
	const stall = 800 * time.Millisecond
	var health diskHealth
	health.recordSample(wal.Stats{SyncStall: stall})
	for index := range 20 {
		health.endInterval(wal.Stats{Position: uint64(index + 1)})
		age, reported := time.Duration(index)*timing.NodeHeartbeatInterval, health.getReportedLatency()
		if age <= stall && reported != stall || age >= 2*stall && reported != 0 {
			t.Fatalf("%v after a write of %v, the reported latency is %v", age, stall, reported)
		}
	}
}
