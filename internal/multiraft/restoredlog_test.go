package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

func TestOnlyFirstStartOfRestoredDiskRefusesTablesAheadOfLog(t *testing.T) {
	log, ahead := memlog.New(), &wire.LogPosition{Index: 100, Term: 2}
	checkStart := func(batch func() wal.Batch, tables *wire.LogPosition) error {
		log.Append(batch(), nil)
		log.Sync()
		return NewHost(actortest.NewEnv(1), log, 1).CheckRestoredLog(0, tables)
	}
	markRestored, keepMarks := func() wal.Batch { return MarkRestored(log) }, func() wal.Batch { return wal.Batch{} }
	log.Append(Bootstrap(0, 1, []kv.NodeID{1, 2, 3}), nil)
	log.Sync()
	require.NoError(t, checkStart(markRestored, nil))
	require.NoError(t, checkStart(keepMarks, ahead), "after a crash that follows a row diff")
	require.ErrorContains(t, checkStart(markRestored, ahead), "copied while its node was running")
}
