package continuous

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// toleratedFeedLag is the lag of the feed up to which a base is copied at full speed.
	toleratedFeedLag = time.Second
	// A shard's copy pauses for the excess lag over throttleDelayDivisor after each MiB. maxThrottleDelay
	// lets a base finish even if the lag has another cause.
	throttleDelayDivisor = 4
	maxThrottleDelay     = time.Second
)

// baseThrottle gives the log priority over a base, with which it shares the nodes, the network,
// the CPU and the store. A shortage of any of them delays the feed. It is safe for concurrent use.
type baseThrottle struct{ delay atomic.Int64 }

// recordFeedLag takes the age of a batch when the log writer accepts it.
func (t *baseThrottle) recordFeedLag(lag time.Duration) {
	t.delay.Store(int64(min(max(lag-toleratedFeedLag, 0)/throttleDelayDivisor, maxThrottleDelay)))
}

// pauseCopy is the backup.Source.Throttle of a base.
func (t *baseThrottle) pauseCopy(ctx context.Context) error {
	return sleep(ctx, time.Duration(t.delay.Load()))
}
