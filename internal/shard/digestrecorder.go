package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// maxWindowStepCount is the size above which the digest window keeps only what the standby's shard has not acknowledged.
// The stream's send window bounds that.
const maxWindowStepCount = 1 << 16

// digestRecorder maintains a primary leader's digest window (H12). It appends nothing
// while the lag limit is enforced, because no checkpoint then passes the standby.
type digestRecorder struct {
	*leader
	checker *digestChecker
	cursor  shardstate.DigestPoint
	// pendingIndex is the log index of the last record. One is in flight at a time.
	pendingIndex uint64
	// acknowledged is the end of the standby's log in the last accepted acknowledgment.
	acknowledged kv.Timestamp
}

// needsDigestWindow reports whether checkpoints are about to pass the standby, and would remove digests.
func (s *localShard) needsDigestWindow() bool {
	_, hasDigests := s.state.FindFirstDigest()
	return hasDigests && s.site.GetLimitPolicy() == wire.LimitLifted
}

// isIdle reports whether the leader may ship without recording digests.
func (r *digestRecorder) isIdle() bool {
	return r.state.GetDigestWindow() == nil && !r.needsDigestWindow() && r.HasApplied(r.pendingIndex)
}

func (r *digestRecorder) mayAppend() bool {
	_, hasDigests := r.state.FindFirstDigest()
	return hasDigests && !r.isForking() && r.HasApplied(r.pendingIndex)
}

func (r *digestRecorder) appendUpdate(update *wire.DigestWindow) {
	r.appendRecords().AddDigestWindow(update)
	r.pendingIndex = r.AppendBarrier()
}

// getStreamLimit returns the timestamp up to which a stream may continue from sent.
func (r *digestRecorder) getStreamLimit(sent kv.Timestamp) kv.Timestamp {
	switch window := r.state.GetDigestWindow(); {
	case r.isIdle():
		return kv.MaxTimestamp
	case window.IsOpen():
		return window.FindFirstGap(sent+1) - 1
	}
	return sent
}

// updateWindow opens, extends or closes the window. sent is the end of the last batch, and isStreaming means that more may follow.
func (r *digestRecorder) updateWindow(sent kv.Timestamp, isStreaming bool) {
	if r.isIdle() || !r.mayAppend() {
		return
	}
	window, resolved := r.state.GetDigestWindow(), r.state.ResolvedTimestamp()
	floor := max(kv.Timestamp(window.GetFloor()), r.site.GetLimitPolicy().GetIrrevocableTimestamp(r.getProgress()))
	firstDigest, _ := r.state.FindFirstDigest()
	if !window.IsOpen() {
		r.openWindow(max(floor, firstDigest))
		return
	}
	if window.CountSteps() > maxWindowStepCount {
		floor = max(floor, r.acknowledged)
	}
	update := &wire.DigestWindow{Floor: uint64(floor), CheckpointLimit: uint64(kv.MaxTimestamp)}
	if !r.needsDigestWindow() {
		// A follower that still takes the limit for lifted can checkpoint all that precedes this record.
		update.CheckpointLimit = min(window.CheckpointLimit, uint64(max(resolved, 1)))
	}
	if gap := window.FindFirstGap(sent + 1); isStreaming && gap == max(sent+1, kv.Timestamp(window.Floor)) && firstDigest <= gap && gap <= resolved {
		update.Runs = []*wire.DigestRun{r.state.BuildDigestRun(gap, resolved, &r.cursor)}
	}
	if len(update.Runs) > 0 || update.CheckpointLimit != window.CheckpointLimit || update.Floor >= update.CheckpointLimit {
		r.appendUpdate(update)
	}
}

// openWindow records what may have been shipped from floor on. Only the last record of those lets checkpoints pass.
func (r *digestRecorder) openWindow(floor kv.Timestamp) {
	update := &wire.DigestWindow{Floor: uint64(floor), CheckpointLimit: uint64(kv.MaxTimestamp)}
	if gap, shipped := r.state.GetDigestWindow().FindFirstGap(floor), r.checker.shippedUpTo; gap <= shipped {
		run := r.state.BuildDigestRun(gap, shipped, &r.cursor)
		if update.Runs = []*wire.DigestRun{run}; run.Last < uint64(shipped) {
			update.CheckpointLimit = 0
		}
	}
	r.appendUpdate(update)
}

// recordRefill reports whether the standby may get the rows at point. If not, a later call succeeds.
func (r *digestRecorder) recordRefill(point shardstate.DigestPoint) bool {
	window := r.state.GetDigestWindow()
	if r.isIdle() || window.IsOpen() && !window.IsMissing(point.Timestamp) {
		r.checker.shippedUpTo = max(r.checker.shippedUpTo, point.Timestamp)
		return true
	}
	if window.IsOpen() && r.mayAppend() {
		run := wire.NewDigestRun(point.Timestamp, point.Digest)
		r.appendUpdate(&wire.DigestWindow{Floor: window.Floor, CheckpointLimit: window.CheckpointLimit, Runs: []*wire.DigestRun{run}})
	}
	return false
}

// recordRefill is false for a follower, which cannot record a digest.
func (l *leadership) recordRefill(point shardstate.DigestPoint) bool {
	return l.primary != nil && l.primary.shipper.recorder.recordRefill(point)
}
