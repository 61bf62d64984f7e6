package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// One shard that closes timestamps slowly holds the cut back for all, so a worker may slow down only while its whole site has no commits.
// It is then quiescent: it closes every timing.QuiescentCloseInterval, and has the largest interval scale. A commit anywhere ends that through
// wire.SiteProgress.LastCommit, and on the standby through the change batches. Only intervals depend on it. See journal/quiet-shards.md.

// quiescence has the times from which a worker derives siteView.isQuiescent.
type quiescence struct {
	lastActivity time.Duration
	// lastQuiescentBatch is when a standby's worker last got a batch with wire.ChangeBatch.IsQuiescent.
	lastQuiescentBatch time.Duration
}

// recordBatch ignores probes, which extend no stream.
func (q *quiescence) recordBatch(batch *wire.ChangeBatch, now time.Duration) {
	if batch.IsQuiescent {
		q.lastQuiescentBatch = now
	} else if batch.UpTo > batch.After {
		q.lastActivity = now
	}
}

// updateQuiescence runs in every tick.
func (w *Worker) updateQuiescence() {
	q, now := &w.quiescence, w.env.Now()
	if !w.isSteady() || w.maintenance.isExpedited() || !w.site.Allows(version.V6) {
		q.lastActivity = now
	}
	isQuiescent := now-max(q.lastActivity, w.epochs.lastActivity) >= timing.QuiescenceTimeout
	if w.site.GetMode().GetRole().IsStandby() {
		isQuiescent = now-q.lastActivity >= timing.WriteActivityTimeout && now-q.lastQuiescentBatch < timing.WriteActivityTimeout
	}
	if isQuiescent == w.site.isQuiescent {
		return
	}
	if w.site.isQuiescent = isQuiescent; !isQuiescent {
		// The commit that has ended the quiescence waits for this worker's next close records.
		w.epochs.recordActivity()
	}
	w.updateIntervalScale()
}
