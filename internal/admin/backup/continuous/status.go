package continuous

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

type metrics struct {
	restorableTime, logEndTime, baseDueTime prometheus.Gauge
	logBytes, gaps, errors                  prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Namespace: "plimsoll_backup", Name: name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Namespace: "plimsoll_backup", Name: name, Help: help})
	}
	return metrics{
		restorableTime: newGauge("restorable_timestamp_seconds", "The latest Unix time to which the backup can be restored, or zero."),
		logEndTime:     newGauge("log_end_timestamp_seconds", "The Unix time at which the last segment that this process stored ends, or zero."),
		baseDueTime:    newGauge("base_due_timestamp_seconds", "The Unix time of the newest complete base plus the base interval, or zero."),
		logBytes:       newCounter("log_bytes_total", "Compressed bytes of the stored log segments."),
		gaps:           newCounter("gaps_total", "Times that the change feed could not resume at the end of the log."),
		errors:         newCounter("errors_total", "Failures that were followed by a retry."),
	}
}

func setTime(gauge prometheus.Gauge, value time.Time) { gauge.Set(float64(value.UnixMilli()) / 1000) }

// status is what the loops tell each other and the operator. It is safe for concurrent use.
type status struct {
	options  Options
	metrics  metrics
	throttle baseThrottle

	mutex sync.Mutex
	// last is the newest stored segment, and changed is closed when it is replaced.
	last    changelog.Header
	changed chan struct{}
	// baseChain is the chain of the newest complete base.
	baseChain uint64
}

func loadStatus(ctx context.Context, archive *backup.Archive, options Options) (*status, error) {
	s := &status{options: options, metrics: newMetrics(options.Metrics), last: archive.Last, changed: make(chan struct{})}
	base := archive.GetNewestBase()
	if base == nil {
		return s, nil
	}
	s.recordBase(base)
	last, err := archive.FindLogEnd(ctx, base)
	setTime(s.metrics.restorableTime, last.End.Time)
	return s, err
}

func (s *status) recordSegment(header changelog.Header, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.changed)
	s.last, s.changed = header, make(chan struct{})
	setTime(s.metrics.logEndTime, header.End.Time)
	s.metrics.logBytes.Add(float64(byteCount))
	s.updateRestorableTime()
}

func (s *status) recordBase(base *backup.Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.baseChain = base.LogStart.Chain
	setTime(s.metrics.baseDueTime, base.SnapshotTime.Add(s.options.BaseInterval))
	s.updateRestorableTime()
}

func (s *status) updateRestorableTime() {
	if s.last.Chain == s.baseChain {
		setTime(s.metrics.restorableTime, s.last.End.Time)
	}
}

// reportLag warns while the log is behind, which a slow feed or store causes without any error.
func (s *status) reportLag(ctx context.Context) error {
	for sleep(ctx, lagWarningInterval) == nil {
		s.mutex.Lock()
		end := s.last.End
		s.mutex.Unlock()
		if time.Since(end.Time) > lagWarningInterval+s.options.SegmentInterval {
			s.options.Logger.Warn("the log is behind", "ends_at", end.Time, "timeline", end.Timeline, "timestamp", end.Timestamp)
		}
	}
	return ctx.Err()
}

// waitForSegment returns the newest stored segment, once that is above the sequence number after.
func (s *status) waitForSegment(ctx context.Context, after uint64) (changelog.Header, error) {
	for {
		s.mutex.Lock()
		last, changed := s.last, s.changed
		s.mutex.Unlock()
		if last.Sequence > after {
			return last, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return last, ctx.Err()
		}
	}
}
