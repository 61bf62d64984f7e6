package outagelog

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

func TestPageIsFilledFromSeveralSegments(t *testing.T) {
	const batchCount, batchBytes = 20, PageBytes / 8
	env := actortest.NewEnv(1)
	log := &segmentedLog{env: env, store: membase.NewEngine(), usedBytes: &atomic.Int64{}}
	log.startLoad(1)
	env.Flush(idleActor{})
	for after := uint64(1); after <= batchCount; after++ {
		log.appendBatch(&wire.ChangeBatch{After: after, UpTo: after + 1, Commits: make([]byte, batchBytes)})
		log.startSync()
		env.Flush(idleActor{})
	}
	require.Len(t, log.segments, batchCount)
	for after, expectedEnd := range map[uint64]uint64{1: 9, 5: 13, 18: batchCount + 1} {
		log.requestPage(2, &wire.OutageLogRequest{After: after})
		env.Flush(idleActor{})
		batches := actortest.Take[*wire.OutageLogPage](env)[0].Message.Batches
		require.Equal(t, [3]uint64{after, expectedEnd, expectedEnd - after}, [3]uint64{batches[0].After, batches[len(batches)-1].UpTo, uint64(len(batches))})
	}
}
