package changehistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// endlessLog has entries without records.
type endlessLog struct{ Log }

func (endlessLog) Read(index uint64, _ int, _ func([]byte) error) (uint64, error) {
	return index + 1, nil
}

func TestEmptyIntervalIsAnsweredOnlyOnceReplayHasReachedIt(t *testing.T) {
	const after = 20
	for start, expected := range map[uint64]wire.Changes_Status{after - 1: wire.Changes_PENDING, after: wire.Changes_FOUND} {
		reader := &logReader{replay: new(shardstate.State).NewReplay(&wire.SeekPoint{Timestamp: start, Mode: &wire.Mode{}})}
		reply := &wire.Changes{After: after, UpTo: after}
		require.NoError(t, reader.fetchCommits(endlessLog{}, &wire.FetchChanges{After: after, UpTo: after}, reply))
		require.Equal(t, expected, reply.Status, "the replay starts at %d", start)
	}
}
