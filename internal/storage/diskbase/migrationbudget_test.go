package diskbase

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Each base is smaller than one step, and has an open view, as a replica does between its checkpoints.
func TestMigrationOfSmallBasesDoesNotDoubleTheDiskSpace(t *testing.T) {
	const baseCount, rowCount = 24, 800
	options := newModelOptions()
	options.Gate = version.NewGate(version.V1)
	engine, _ := openTestBase(t, options)
	indexes := make([]int, rowCount)
	for index := range indexes {
		indexes[index] = index
	}
	var bases []storage.Base
	var views []storage.View
	for index := range baseCount {
		b, err := engine.OpenBase(kv.ShardID(index + 1))
		require.NoError(t, err)
		putRows(t, b, indexes)
		bases, views = append(bases, b), append(views, openView(t, b))
	}
	expected, initialBytes := describeBase(t, bases[0]), engine.GetStats().TableBytes
	options.Gate.Raise(version.V2)
	for _, b := range bases {
		require.NoError(t, commitChanges(b, 1, nil))
	}
	waitUntilCompacted(t, engine)
	peakBytes := engine.GetStats().TableBytes
	require.Greater(t, peakBytes, initialBytes)
	require.LessOrEqual(t, peakBytes, initialBytes*120/100)

	// A base that closes during its migration must release its reservation.
	for index, b := range bases {
		if !b.(*base).state.Load().hasLevels() {
			require.NoError(t, b.Close())
			bases[index] = nil
		}
	}
	for _, held := range views {
		held.Close()
	}
	waitUntil(t, "the migration ends", func() bool { return engine.GetStats().UnmigratedBytes == 0 })
	for _, b := range bases {
		if b != nil {
			require.Equal(t, expected, describeBase(t, b))
		}
	}
}
