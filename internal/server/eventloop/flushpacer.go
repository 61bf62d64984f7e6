package eventloop

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/sys/pass"
)

// FlushPacer keeps one goroutine's flushes apart: by a pass while the node runs in passes, and otherwise by an interval.
type FlushPacer struct {
	passes pass.Follower
	spacer flush.Spacer
}

// NewFlushPacer returns a FlushPacer. Any goroutine may call it.
func (r *Runtime) NewFlushPacer() *FlushPacer {
	return &FlushPacer{passes: pass.Follower{Counter: &r.passCounter}}
}

// Wait precedes a flush. It ends early if it receives from urgent, which may be nil.
func (p *FlushPacer) Wait(interval time.Duration, urgent <-chan struct{}) {
	if !p.passes.Wait(urgent) {
		p.spacer.Wait(interval, urgent)
	}
}

// NewLogPacer returns the function that the log calls after each frame, with its duration.
// In passes, one sync then covers the entries that a pass has received and proposed.
func (r *Runtime) NewLogPacer() func(elapsed time.Duration) {
	passes := pass.Follower{Counter: &r.passCounter}
	return func(elapsed time.Duration) {
		if !passes.Wait(nil) {
			time.Sleep(r.GetFlushIntervals().GetLogSync() - elapsed)
		}
	}
}
