package bench

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

const (
	lagSampleInterval = 20 * time.Millisecond
	// lagSampleTimeout is twice the default lag limit. With lagSampleInterval it bounds the pending samples.
	lagSampleTimeout = 20 * time.Second
	// lagGracePeriod is how long pending samples may take after the last operation. It is above lagLimit.
	lagGracePeriod   = 2 * time.Second
	lagRetryInterval = 100 * time.Millisecond
)

// lagProbe takes acknowledged commits and measures the time until the standby
// shows their write. A sample that times out counts with its age, unless the standby has confirmed the commit
// and only the read of its row fails. That is the case for the shards of a dead node, which the others log.
//
// The generator may be far from the standby, so the reply's way back is subtracted:
// half of the fastest round trip so far. Queueing on the link still counts as lag.
type lagProbe struct {
	workload *workload.Workload
	ctx      context.Context
	cancel   context.CancelFunc
	pending  sync.WaitGroup

	mutex     sync.Mutex
	histogram Histogram
	// unreadCount counts the samples in histogram whose row could not be read.
	unreadCount uint64
	latest      time.Duration
	// minRoundTrip is zero until a standby read has succeeded.
	minRoundTrip time.Duration
}

func newLagProbe(ctx context.Context, sampled *workload.Workload) *lagProbe {
	ctx, cancel := context.WithCancel(ctx)
	return &lagProbe{workload: sampled, ctx: ctx, cancel: cancel}
}

// measure waits in the background for a commit that wrote key.
func (p *lagProbe) measure(key []byte, timestamp client.Timestamp, acknowledged time.Time, isInWindow bool) {
	p.pending.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, lagSampleTimeout)
		defer cancel()
		replyTime, err := p.workload.WaitUntilVisible(ctx, key, timestamp)
		firstReplyTime := replyTime
		for err != nil && !errors.Is(err, workload.ErrNotVisible) && waitFor(ctx, lagRetryInterval) {
			replyTime, err = p.workload.WaitUntilVisible(ctx, key, timestamp)
			firstReplyTime = cmp.Or(firstReplyTime, replyTime)
		}
		if errors.Is(err, workload.ErrNotVisible) {
			return // The verifier decides whether a failover explains it.
		}
		lag, roundTrip := time.Since(acknowledged), time.Since(replyTime)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		isUnread := err != nil && !firstReplyTime.IsZero()
		switch {
		case err == nil:
			p.minRoundTrip = min(cmp.Or(p.minRoundTrip, roundTrip), roundTrip)
			lag = max(replyTime.Sub(acknowledged)-p.minRoundTrip/2, 0)
			p.latest = lag
		case isUnread:
			lag = max(firstReplyTime.Sub(acknowledged)-p.minRoundTrip/2, 0)
		default:
			p.latest = lag
		}
		if isInWindow {
			p.histogram.Add(lag)
			if isUnread {
				p.unreadCount++
			}
		}
	})
}

func (p *lagProbe) getLatest() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest
}

// stop waits for the pending samples. It stores those of the window, and the fastest round trip, in measurement.
func (p *lagProbe) stop(measurement *Measurement) {
	defer p.cancel()
	defer time.AfterFunc(lagGracePeriod, p.cancel).Stop()
	p.pending.Wait()
	measurement.StandbyLag, measurement.UnreadLagSampleCount, measurement.StandbyRoundTrip = p.histogram, p.unreadCount, p.minRoundTrip
}
