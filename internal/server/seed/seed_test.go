package seed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
)

var errInterrupted = errors.New("interrupted")

func newOptions(t *testing.T, shardCount int) Options {
	options := Options{Directory: t.TempDir(), Node: 1, State: &wire.SiteState{Mode: &wire.Mode{Version: 1}}}
	for range shardCount {
		options.State.Shards = append(options.State.Shards, &wire.Placement{Nodes: []uint32{1}})
	}
	return options
}

// readRows returns the first bytes of the value of each user key.
func readRows(t *testing.T, options Options) map[string]string {
	engine, err := diskbase.Open(options.Directory, diskbase.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	rows := map[string]string{}
	for shard := range options.State.Shards {
		base, err := engine.OpenBase(kv.ShardID(shard))
		require.NoError(t, err)
		view, err := base.NewView()
		require.NoError(t, err)
		require.Equal(t, kv.SeedTimestamp, view.Timestamp())
		require.NoError(t, view.Scan(kv.Range{End: []byte(kv.SystemKeyPrefix)}, func(row kv.Row) bool {
			rows[string(row.Key)] = fmt.Sprintf("%.10s", row.Value)
			return row.Version == kv.SeedTimestamp
		}))
	}
	return rows
}

// failingSource fails after the image of shard 1.
type failingSource struct{ Source }

func (s failingSource) ReadRows(ctx context.Context, shard kv.ShardID, start []byte, visit func(key, value []byte) error) error {
	if shard == 1 {
		return errInterrupted
	}
	return s.Source.ReadRows(ctx, shard, start, visit)
}

// The backup in testdata is encrypted and has format version 5. It must stay readable.
func TestFrozenBackupOfTablesLoadsAfterAnInterruption(t *testing.T) {
	keys, err := os.ReadFile("testdata/backup.key")
	require.NoError(t, err)
	keyring, err := objectstore.ParseKeyring(string(keys))
	require.NoError(t, err)
	store, err := objectstore.Open("testdata/encrypted-tables")
	require.NoError(t, err)
	source, err := backup.OpenSeed(t.Context(), objectstore.WithEncryption(store, keyring), backup.RestoreOptions{}, 2, new(bulk.Progress))
	require.NoError(t, err)
	options := newOptions(t, 2)
	require.ErrorIs(t, WriteReplicas(t.Context(), failingSource{source}, options), errInterrupted)
	require.NoError(t, WriteReplicas(t.Context(), source, options))
	require.Equal(t, map[string]string{"shipment/{42}": "booked", "account/{1}": "-480"}, readRows(t, options))
}

// largeSource has rowCount compressible rows of the largest size, and fails at the row failingIndex.
type largeSource struct {
	Source
	rowCount, failingIndex, visitedCount int
	compressedBytes                      int64
}

func (*largeSource) GetID() uint64                     { return 1 }
func (*largeSource) HasImages() bool                   { return false }
func (s *largeSource) SelectShards([]kv.ShardID) int64 { return s.compressedBytes }

func (s *largeSource) ReadRows(_ context.Context, _ kv.ShardID, start []byte, visit func(key, value []byte) error) (err error) {
	value := make([]byte, kv.MaxValueBytes)
	for index := 0; index < s.rowCount && err == nil; index++ {
		if key := fmt.Appendf(nil, "%03d", index); index == s.failingIndex {
			return errInterrupted
		} else if bytes.Compare(key, start) >= 0 {
			s.visitedCount, err = s.visitedCount+1, visit(key, value)
		}
	}
	return err
}

func TestInterruptedShardContinuesAfterItsLastPiece(t *testing.T) {
	const pieceRowCount = minPieceBytes / kv.MaxValueBytes
	options := newOptions(t, 1)
	require.ErrorIs(t, WriteReplicas(t.Context(), &largeSource{rowCount: pieceRowCount + 3, failingIndex: pieceRowCount + 2}, options), errInterrupted)
	resumed := &largeSource{rowCount: pieceRowCount + 3, failingIndex: -1}
	require.NoError(t, WriteReplicas(t.Context(), resumed, options))
	require.Equal(t, 3, resumed.visitedCount)
	require.Len(t, readRows(t, options), resumed.rowCount)
}

func TestRowsThatExceedTheDiskAreRefusedBeforehand(t *testing.T) {
	source := &largeSource{rowCount: 1, failingIndex: -1, compressedBytes: 1 << 55}
	require.ErrorContains(t, WriteReplicas(t.Context(), source, newOptions(t, 1)), "GB free")
	require.Zero(t, source.visitedCount)
}
