// Package loadsample estimates a node's requests by key, shard and caller.
//
// It samples only while a session asks for it, so a request otherwise costs one atomic load. Each request draws a
// level, which is at least n with probability 2^-n. A session keeps the samples from its minimum level on, and raises
// that whenever they exceed its budget. Invariant: every request of a session is kept with the same probability.
package loadsample

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	maxSessionCount = 4
	// maxSessionBytes holds about 8,000 small requests.
	maxSessionBytes = 4 << 20
)

// ErrBusy reports that a Sampler has its maximum of sessions.
var ErrBusy = errors.New("the node is taking 4 samples already")

// Sampler is safe for concurrent use. The zero value is idle.
type Sampler struct {
	// threshold is zero without sessions, and otherwise one more than their lowest minimum level.
	threshold atomic.Int32

	mutex    sync.Mutex
	sessions []*session
}

type session struct {
	minLevel  int
	samples   []*Sample
	byteCount int
}

// IsActive reports whether Draw may return a sample.
func (s *Sampler) IsActive() bool { return s.threshold.Load() != 0 }

// Draw returns nil unless request is sampled. The caller then passes the response to Sample.Finish. It retains no part of request.
func (s *Sampler) Draw(request *pb.Request, callerName string, shardCount int) *Sample {
	threshold := int(s.threshold.Load())
	if threshold == 0 {
		return nil
	}
	level := bits.TrailingZeros64(rand.Uint64())
	if level < threshold-1 || !isCounted(request, shardCount) {
		return nil
	}
	sample := &Sample{sampler: s, level: level, callerName: callerName, shardCount: shardCount, startTime: time.Now()}
	sample.recordRequest(request)
	return sample
}

func (s *Sampler) addSample(sample *Sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.sessions {
		if sample.level >= current.minLevel {
			current.samples, current.byteCount = append(current.samples, sample), current.byteCount+sample.measureMemory()
		}
		for current.byteCount > maxSessionBytes {
			current.halveSamples()
		}
	}
	s.publishThresholdLocked()
}

func (current *session) halveSamples() {
	current.minLevel++
	current.samples = slices.DeleteFunc(current.samples, func(sample *Sample) bool {
		if sample.level < current.minLevel {
			current.byteCount -= sample.measureMemory()
		}
		return sample.level < current.minLevel
	})
}

func (s *Sampler) publishThresholdLocked() {
	threshold := 0
	for _, current := range s.sessions {
		if threshold == 0 || current.minLevel+1 < threshold {
			threshold = current.minLevel + 1
		}
	}
	if int32(threshold) != s.threshold.Load() {
		s.threshold.Store(int32(threshold))
	}
}

func (s *Sampler) startSession() (*session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sessions) == maxSessionCount {
		return nil, ErrBusy
	}
	started := &session{}
	s.sessions = append(s.sessions, started)
	s.publishThresholdLocked()
	return started, nil
}

func (s *Sampler) endSession(ended *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions = slices.DeleteFunc(s.sessions, func(current *session) bool { return current == ended })
	s.publishThresholdLocked()
}

// Collect samples for duration, and returns the totals. They list only the keys for which canRead is true.
func (s *Sampler) Collect(ctx context.Context, duration time.Duration, canRead func(key []byte) bool) (*pb.SampleLoadResponse, error) {
	current, err := s.startSession()
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	if s.endSession(current); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return current.summarize(canRead), nil
}
