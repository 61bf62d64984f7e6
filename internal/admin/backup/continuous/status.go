package continuous

import (
	"context"
	"fmt"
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
	// storeFailures gets an element when a segment could not be stored.
	storeFailures chan struct{}
	// baseChain is the chain of the newest complete base, or zero if a segment after that base is missing.
	baseChain uint64
}

func loadStatus(ctx context.Context, archive *backup.Archive, options Options) (*status, error) {
	s := &status{options: options, metrics: newMetrics(options.Metrics), last: archive.Last, changed: make(chan struct{}), storeFailures: make(chan struct{}, 1)}
	for _, base := range archive.UnreadableBases {
		options.Logger.Warn("a base cannot be restored", "error", base.Err)
	}
	base := archive.GetNewestBase()
	if base == nil {
		return s, nil
	}
	last, err := archive.FindLogEnd(ctx, base)
	if err != nil {
		return nil, err
	}
	s.recordBase(base)
	// A log that has lost its end can start another chain with the number of the base's.
	if last.Sequence == 0 || last.Sequence < archive.GetLastSequence() && archive.Last.Chain == base.LogStart.Chain {
		s.reportGap(last, fmt.Errorf("a segment above %d is missing, damaged or does not continue the newest base", max(last.Sequence, base.LogStart.Sequence-1)))
		s.baseChain = 0
	}
	s.metrics.restorableTime.Set(0)
	if last.Sequence > 0 {
		setTime(s.metrics.restorableTime, last.End.Time)
	}
	return s, nil
}

func (s *status) reportGap(last changelog.Header, cause error) {
	s.options.Logger.Warn("the log has a gap, so a new base follows", "restorable_until", last.End.Time, "error", cause)
	s.metrics.gaps.Inc()
}

func (s *status) recordStoreFailure() {
	select {
	case s.storeFailures <- struct{}{}:
	default:
	}
}

// hasBase reports whether the log continues the newest base into chain.
func (s *status) hasBase(chain uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.baseChain == chain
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
	return s.waitForSegmentOrSignal(ctx, after, nil)
}

// waitForSegmentOrSignal also returns when signal has an element.
func (s *status) waitForSegmentOrSignal(ctx context.Context, after uint64, signal <-chan struct{}) (changelog.Header, error) {
	for {
		s.mutex.Lock()
		last, changed := s.last, s.changed
		s.mutex.Unlock()
		if last.Sequence > after {
			return last, nil
		}
		select {
		case <-changed:
		case <-signal:
			return last, nil
		case <-ctx.Done():
			return last, ctx.Err()
		}
	}
}
