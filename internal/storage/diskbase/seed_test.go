package diskbase

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func readImage(t *testing.T, b storage.Base) []byte {
	opened := openView(t, b).(*view)
	defer opened.Close()
	image := make([]byte, opened.GetImageBytes())
	require.NoError(t, opened.NewImageReader().ReadImage(image, 0))
	return image
}

func writeSeedImage(b storage.Base, image []byte) error {
	return b.(storage.SeedTarget).WriteSeedImage(func(write func([]byte) error) error { return write(image) })
}

func TestSeedImageLosesItsVersionsAndSystemKeys(t *testing.T) {
	_, source := openTestBase(t, Options{FS: vfs.NewMem()})
	counter, systemKey := []byte("counter"), []byte(kv.JobKeyPrefix+"import")
	require.NoError(t, commitChanges(source, 700, []storage.Change{{Kind: kv.Add, Key: counter, Amount: 1}, newRowPut(1, []byte("value")), {Kind: kv.Put, Key: systemKey}}))
	require.NoError(t, commitChanges(source, 800, []storage.Change{{Kind: kv.Add, Key: counter, Amount: 2}}))
	image := readImage(t, source)
	requireSeedRows := func(b storage.Base) {
		t.Helper()
		lines := describeReads(t, openView(t, b), kv.Range{}, 10, [][]byte{counter, systemKey})
		_, expected := openTestBase(t, Options{FS: vfs.NewMem()})
		require.NoError(t, commitChanges(expected, kv.SeedTimestamp, []storage.Change{{Kind: kv.Put, Key: counter, Value: []byte("3")}, newRowPut(1, []byte("value"))}))
		require.NoError(t, commitChanges(expected, 0, nil))
		require.Equal(t, describeReads(t, openView(t, expected), kv.Range{}, 10, [][]byte{counter, systemKey}), lines)
	}

	options := Options{FS: vfs.NewMem()}
	engine, seeded := openTestBase(t, options)
	require.NoError(t, writeSeedImage(seeded, image))
	require.NoError(t, seeded.Close())
	seeded, err := engine.OpenBase(0)
	require.NoError(t, err)
	requireSeedRows(seeded)

	_, replica := openTestBase(t, Options{FS: vfs.NewMem()})
	copier, _ := replica.(storage.ImageTarget).NewImageWriter(nil)
	require.NoError(t, copier.Append(readImage(t, seeded)))
	copier.Close()
	requireSeedRows(replica)

	for _, byteCount := range []int{10, len(image) - 1} {
		_, truncated := openTestBase(t, Options{FS: vfs.NewMem()})
		require.ErrorContains(t, writeSeedImage(truncated, image[:byteCount]), "ends before its last table")
	}
	_, outdated := openTestBase(t, Options{FS: vfs.NewMem(), Gate: version.NewGate(version.V5)})
	require.ErrorContains(t, writeSeedImage(outdated, image), "version 6")
}
