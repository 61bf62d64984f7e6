package diskbase

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

const testShardDirectory = "/data/shard-0000"

func requireErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one with %q", err, expectedText)
	}
}

// runInBothFormats calls test with the gate of each deployment version.
func runInBothFormats(t *testing.T, test func(t *testing.T, gate *version.Gate)) {
	t.Run("levels", func(t *testing.T) { test(t, version.NewGate(version.V1)) })
	t.Run("tiers", func(t *testing.T) { test(t, version.NewGate(version.V2)) })
}

// openTestEngine returns an engine that the caller must close.
func openTestEngine(t testing.TB, options Options) *Engine {
	t.Helper()
	options.CacheBytes, options.Logger = cmp.Or(options.CacheBytes, 1<<20), slog.New(slog.DiscardHandler)
	if options.OnFailure == nil {
		options.OnFailure = func(err error) { t.Errorf("engine failure: %v", err) }
	}
	engine, err := Open("/data", options)
	require.NoError(t, err)
	return engine
}

// openTestBase opens shard 0, and closes its engine when the test ends.
func openTestBase(t testing.TB, options Options) (*Engine, storage.Base) {
	t.Helper()
	engine := openTestEngine(t, options)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	b, err := engine.OpenBase(0)
	require.NoError(t, err)
	return engine, b
}

func commitChanges(b storage.Base, timestamp kv.Timestamp, changes []storage.Change, meta ...storage.Meta) error {
	written, err := b.NewBatch(true)
	if err != nil {
		return err
	}
	defer written.Abort()
	for _, change := range changes {
		change.Version = timestamp
		if err := written.Append(change); err != nil {
			return err
		}
	}
	return written.Commit(timestamp, meta)
}

func newLargeMeta(key string, fill byte) storage.Meta {
	return storage.Meta{Key: key, Value: bytes.Repeat([]byte{fill}, maxInlineMetaBytes+1)}
}

func newRowPut(index int, value []byte) storage.Change {
	return storage.Change{Kind: kv.Put, Key: fmt.Appendf(nil, "row/%08d", index), Value: value}
}

func openView(t *testing.T, b storage.Base) storage.View {
	t.Helper()
	opened, err := b.NewView()
	require.NoError(t, err)
	return opened
}

// describeBase prints everything that a view of b exposes.
func describeBase(t *testing.T, b storage.Base) string {
	t.Helper()
	opened := openView(t, b)
	defer opened.Close()
	var text strings.Builder
	fmt.Fprintf(&text, "timestamp %d\n", opened.Timestamp())
	meta, err := opened.ReadMeta()
	require.NoError(t, err)
	for _, entry := range meta {
		fmt.Fprintf(&text, "meta %s: checksum %x\n", entry.Key, computeChecksum(entry.Value))
	}
	require.NoError(t, opened.Scan(kv.Range{}, func(row kv.Row) bool {
		fmt.Fprintf(&text, "row %s@%d: %d bytes, %.12q\n", row.Key, row.Version, len(row.Value), row.Value)
		return true
	}))
	lists, err := opened.OpenKeyLists(0)
	require.NoError(t, err)
	for _, list := range lists {
		keys, err := readKeyList(list)
		require.NoError(t, err)
		fmt.Fprintf(&text, "changed %v\n", keys)
	}
	return text.String()
}

func readKeyList(list storage.KeyList) (keys []string, err error) {
	for {
		key, ok, err := list.Next()
		if !ok {
			return keys, err
		}
		keys = append(keys, string(key))
	}
}

func listFiles(t *testing.T, fs vfs.FS, directory, extension string) (paths []string) {
	t.Helper()
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if hasExtension(name, extension) {
			paths = append(paths, fs.PathJoin(directory, name))
		}
	}
	return paths
}

var waitUntil = poll.Poller{Timeout: time.Minute, Interval: time.Millisecond}.WaitUntil

func waitUntilCompacted(t *testing.T, engine *Engine) {
	t.Helper()
	waitUntil(t, "no compaction is pending", func() bool { return engine.scheduler.countPending() == 0 })
}
