package diskbase

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestSegmentSurvivesPowerLossAndReportsDamage(t *testing.T) {
	var failure error
	open := func(fs vfs.FS) storage.Base {
		engine, err := Open("/data", Options{FS: fs, Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { failure = err }})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, engine.Close()) })
		opened, err := engine.OpenBase(0)
		require.NoError(t, err)
		return opened
	}
	original := vfs.NewCrashableMem()
	require.NoError(t, open(original).WriteSegment("1", []byte("commits")))
	fs := original.CrashClone(vfs.CrashCloneCfg{})
	recovered := open(fs)
	data, err := recovered.ReadSegment("1")
	require.NoError(t, err)
	require.Equal(t, "commits", string(data))
	_, err = recovered.ReadSegment("2")
	require.ErrorIs(t, err, storage.ErrNoSegment)
	require.NoError(t, failure)

	const path = "/data/shard-0000/1.commits"
	require.NoError(t, writeFile(fs, path, []byte("other bytes")))
	_, err = recovered.TryReadSegment("1")
	require.ErrorIs(t, err, storage.ErrDamagedSegment)
	require.NoError(t, failure)
	_, err = recovered.ReadSegment("1")
	require.ErrorContains(t, err, path)
	require.ErrorContains(t, failure, "checksum mismatch")
}
