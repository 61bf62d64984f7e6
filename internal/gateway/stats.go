package gateway

import (
	"sync/atomic"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"

	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
)

// Stats holds a gateway's counters and gauges. Any goroutine may read them.
type Stats struct {
	// Acknowledged commits, by the number of participants.
	OneShardCommitCount, CrossShardCommitCount atomic.Uint64
	// ReadCount counts successful Get and Scan calls.
	ReadCount atomic.Uint64
	// ErrorCounts is indexed by pb.Error_Code.
	ErrorCounts [pb.Error_STANDBY_BEHIND + 1]atomic.Uint64
	// THROTTLED replies, by cause.
	LagRefusalCount, BacklogRefusalCount, OverloadRefusalCount, ShardRefusalCount, DiskRefusalCount atomic.Uint64
	// WindowWaitCount counts the times that a commit waited for a full prepare window.
	WindowWaitCount atomic.Uint64
	// ResolutionCount counts transactions that were decided for a wire.InDoubt or a Resolve call.
	ResolutionCount atomic.Uint64

	// The calls between Submit and their reply, and their request bytes.
	InFlightCount, InFlightBytes atomic.Int64
	// LagNanoseconds is the standby's lag on a primary that has a standby, and zero
	// otherwise. Without a measurement, it counts from the first epoch fetch.
	LagNanoseconds atomic.Int64
	// WritesRefused is true while the lag limit refuses every write.
	WritesRefused atomic.Bool
	// IsAtLagLimit is WritesRefused, except while commits wait for the first measurement of the lag.
	IsAtLagLimit atomic.Bool
	// ReadsRefused is true while the lack of a read lease refuses every new read.
	ReadsRefused atomic.Bool
	refusals     atomic.Pointer[Refusals]
	// SlowedShardCount is the number of shards whose backlog limits their write rate.
	SlowedShardCount atomic.Int64

	// The time from arrival to the reply, for successful calls.
	CommitLatency, ReadLatency stagetime.Histogram
}
