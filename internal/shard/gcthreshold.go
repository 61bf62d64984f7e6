package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// maybeRaiseGCThreshold lets the shard forget outcomes that are old and that no
// participant can still be waiting for (C4).
func (l *leader) maybeRaiseGCThreshold(history *timestampHistory) {
	now := l.env.Now()
	// A recovered shard would report a vote that it has lost as forgotten, and the other participants would abort a commit.
	if now < l.nextGCThreshold || l.isForking() || l.mayHaveLostVotes() {
		return
	}
	l.nextGCThreshold = now + timing.GCThresholdInterval
	limit := l.getProgress().GetWatermark()
	// Strictly below: a transaction may have its commit timestamp at the limit.
	if gcThreshold := min(history.getTimestampAt(now-timing.OutcomeRetention), max(kv.Timestamp(limit), 1)-1); gcThreshold > l.state.GCThreshold() {
		l.gcThreshold = max(l.gcThreshold, gcThreshold)
		l.appendRecords().AddGCThreshold(gcThreshold)
	}
}

// timestampHistory samples a replica's applied timestamp on the local clock.
type timestampHistory struct{ samples []timestampSample }

type timestampSample struct {
	at        time.Duration
	timestamp kv.Timestamp
}

func (h *timestampHistory) record(now time.Duration, timestamp kv.Timestamp) {
	for len(h.samples) > 1 && h.samples[1].at <= now-timing.OutcomeRetention {
		h.samples = h.samples[1:]
	}
	h.samples = append(h.samples, timestampSample{now, timestamp})
}

// getTimestampAt returns a timestamp that had been issued by the time at, or zero.
func (h *timestampHistory) getTimestampAt(at time.Duration) kv.Timestamp {
	if len(h.samples) == 0 || h.samples[0].at > at {
		return 0
	}
	return h.samples[0].timestamp
}
