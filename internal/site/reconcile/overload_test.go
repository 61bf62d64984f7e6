package reconcile

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// virtualTimeScheduler adds up the durations of Sleep.
type virtualTimeScheduler struct {
	goroutineScheduler
	now time.Duration
}

func (s *virtualTimeScheduler) Sleep(_ context.Context, duration time.Duration) { s.now += duration }

func (s *virtualTimeScheduler) Now() time.Duration { return s.now }

func TestCommitOutlastsOverloadUntilNextCheckpoint(t *testing.T) {
	const checkpointDelay = timing.CheckpointInterval + timing.SnapshotLifetime
	for _, test := range []struct {
		message     string
		duration    time.Duration
		isCommitted bool
	}{
		{"a shard is overloaded", checkpointDelay, true},
		{"a shard is overloaded", time.Minute, false},
		{"a shard's node is low on disk space", checkpointDelay, false},
	} {
		refusal, err := status.New(codes.ResourceExhausted, test.message).WithDetails(&pb.Error{Code: pb.Error_THROTTLED, Message: test.message})
		require.NoError(t, err)
		scheduler := &virtualTimeScheduler{}
		err = Log{Scheduler: scheduler}.retryCommit(t.Context(), func() error {
			if scheduler.now < test.duration {
				return refusal.Err()
			}
			return nil
		})
		require.Equal(t, test.isCommitted, err == nil, "%+v: %v", test, err)
	}
}
