package diskbase

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestPinWithChangesSurvivesCrashAndLeavesBaseUnchanged(t *testing.T) {
	newPut := func(key, value string) storage.Change {
		return storage.Change{Kind: kv.Put, Key: []byte(key), Value: []byte(value), Version: 1}
	}
	readRows := func(source storage.View) (rows []string) {
		require.NoError(t, source.Scan(kv.Range{}, func(row kv.Row) bool {
			rows = append(rows, string(row.Key)+"="+string(row.Value))
			return true
		}))
		return rows
	}
	fs := vfs.NewCrashableMem()
	_, b := openTestBase(t, Options{FS: fs, Gate: version.NewGate(version.V3)})
	require.NoError(t, commitChanges(b, 1, []storage.Change{newPut("a", "5"), newPut("b", "deleted"), newPut("c", "kept")}))
	changes := []storage.Change{{Kind: kv.Add, Key: []byte("a"), Amount: 2, Version: 2}, {Kind: kv.Delete, Key: []byte("b")}, newPut("d", "new")}
	older := openView(t, b)
	require.NoError(t, commitChanges(b, 3, []storage.Change{newPut("c", "later")}))
	require.NoError(t, b.PinWithChanges("changed", older, 2, slices.Values(changes)))
	require.NoError(t, b.PinWithChanges("unchanged", older, 2, slices.Values(changes[:0])))
	require.NoError(t, b.PinWithChanges("without-view", nil, 2, slices.Values(changes)))

	_, b = openAfterCrash(t, fs)
	pins, err := b.OpenPins()
	require.NoError(t, err)
	require.Equal(t, kv.Timestamp(2), pins["changed"].Timestamp())
	require.Equal(t, []string{"a=7", "c=kept", "d=new"}, readRows(pins["changed"]))
	require.Equal(t, []string{"a=5", "b=deleted", "c=kept"}, readRows(pins["unchanged"]))
	require.Equal(t, []string{"a=2", "d=new"}, readRows(pins["without-view"]))
	require.Equal(t, []string{"a=5", "b=deleted", "c=later"}, readRows(openView(t, b)))
}
