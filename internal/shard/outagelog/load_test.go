package outagelog

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// cachedSegment has one batch, which is readable, and durable only once it has been rewritten.
type cachedSegment struct {
	storage.OutageLogStore
	batch      *wire.ChangeBatch
	rewriteErr error
	isDurable  bool
}

func (s *cachedSegment) AppendOutageRecords(storage.OutageSegment, [][]byte) error { return nil }

func (s *cachedSegment) RewriteOutageSegment(storage.OutageSegmentID) error {
	s.isDurable = s.rewriteErr == nil
	return s.rewriteErr
}

func (s *cachedSegment) ReadOutageRecords(_ storage.OutageSegmentID, _ int64, visit func([]byte) bool) error {
	visit(wire.Marshal(s.batch))
	return nil
}

type idleActor struct{ actor.Actor }

func (idleActor) Flush() {}

func TestLoadedLogCountsOnlyRewrittenBatchesAsSynced(t *testing.T) {
	const logStart, segmentStart, batchEnd = kv.Timestamp(10), kv.Timestamp(20), kv.Timestamp(30)
	for rewriteErr, expectedEnd := range map[error]kv.Timestamp{nil: batchEnd, syscall.ENOSPC: segmentStart} {
		env, store := actortest.NewEnv(1), &cachedSegment{batch: &wire.ChangeBatch{UpTo: uint64(batchEnd)}, rewriteErr: rewriteErr}
		log := &segmentedLog{env: env, store: store, usedBytes: &atomic.Int64{}}
		log.addStoredSegment(storage.OutageSegment{OutageSegmentID: storage.OutageSegmentID{After: segmentStart}})
		log.startLoad(logStart)
		env.Flush(idleActor{})
		require.Equal(t, expectedEnd, log.synced.timestamp)
		require.Equal(t, [2]bool{rewriteErr == nil, rewriteErr != nil}, [2]bool{store.isDurable, log.isBroken})
	}
}
