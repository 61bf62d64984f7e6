package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/workload"
)

const (
	lagSampleInterval = 20 * time.Millisecond
	// lagSampleTimeout is twice the default lag limit. With lagSampleInterval it bounds the pending samples.
	lagSampleTimeout = 20 * time.Second
	// lagGracePeriod is how long pending samples may take after the last operation. It is above lagLimit.
	lagGracePeriod   = 2 * time.Second
	lagRetryInterval = 100 * time.Millisecond
)

// lagProbe takes acknowledged commits and measures the time until a standby
// read returns their write. A sample that times out counts with its age.
type lagProbe struct {
	workload *workload.Workload
	ctx      context.Context
	cancel   context.CancelFunc
	pending  sync.WaitGroup

	mutex     sync.Mutex
	histogram Histogram
	latest    time.Duration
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
		for {
			err := p.workload.WaitUntilVisible(ctx, key, timestamp)
			if errors.Is(err, workload.ErrNotVisible) {
				return // The verifier decides whether a failover explains it.
			}
			if err == nil || !waitFor(ctx, lagRetryInterval) {
				break
			}
		}
		lag := time.Since(acknowledged)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.latest = lag
		if isInWindow {
			p.histogram.Add(lag)
		}
	})
}

func (p *lagProbe) getLatest() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest
}

// stop waits for the pending samples and returns all that were in the window.
func (p *lagProbe) stop() Histogram {
	defer p.cancel()
	defer time.AfterFunc(lagGracePeriod, p.cancel).Stop()
	p.pending.Wait()
	return p.histogram
}
