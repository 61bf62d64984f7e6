package diskbase

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestSpoolOutlastsRestartAndBase(t *testing.T) {
	directory, ids := t.TempDir(), []storage.SpoolPageID{{Shard: 1, Sequence: 9}, {Shard: 1, Sequence: 10}, {Shard: 2, Sequence: 1}}
	engine, err := Open(directory, Options{})
	require.NoError(t, err)
	for index, id := range ids {
		require.NoError(t, engine.WriteSpoolPage(id, []byte{byte(index)}))
	}
	require.NoError(t, engine.DestroyBase(1))
	require.NoError(t, engine.Close())
	unfinishedPath := engine.getSpoolPath(storage.SpoolPageID{Shard: 3}) + temporaryExtension
	require.NoError(t, os.WriteFile(unfinishedPath, nil, 0o600))
	require.NoError(t, os.WriteFile(engine.getSpoolPath(ids[2]), []byte("damaged"), 0o600))

	engine, err = Open(directory, Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	require.NoFileExists(t, unfinishedPath)
	actualIDs, err := engine.ListSpoolPages()
	require.NoError(t, err)
	require.Equal(t, ids, actualIDs)
	data, err := engine.ReadSpoolPage(ids[1])
	require.NoError(t, err)
	require.Equal(t, []byte{1}, data)
	_, err = engine.ReadSpoolPage(ids[2])
	require.ErrorIs(t, err, storage.ErrDamagedSpoolPage)
	require.NoError(t, engine.DeleteSpoolPage(ids[0]))
	require.NoFileExists(t, engine.getSpoolPath(ids[0]))
}
