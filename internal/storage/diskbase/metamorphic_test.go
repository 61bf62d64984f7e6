package diskbase

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

var metamorphicSeedCount = flag.Int("metamorphic.seeds", 6, "number of random histories")

// historyGenerator draws keys from a range that moves, so that partitions grow, become cold and empty.
type historyGenerator struct {
	*rand.Rand
	keyCount int
}

func (g historyGenerator) formatKey(index int) []byte {
	if index == 0 {
		return []byte{}
	}
	return fmt.Appendf(nil, "{%05d}%s", index/3, strings.Repeat("/a long suffix with a } in it", index%3))
}

func (g historyGenerator) drawKeys(maxCount int) (keys [][]byte) {
	start, length := 0, g.keyCount
	if g.IntN(2) == 0 {
		start = g.IntN(g.keyCount)
		length = 1 + g.IntN(g.keyCount-start)/4
	}
	for range g.IntN(maxCount) {
		keys = append(keys, g.formatKey(start+g.IntN(length)))
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// drawRangeDeletion deletes consecutive keys.
func (g historyGenerator) drawRangeDeletion() (changes []storage.Change) {
	start := g.IntN(g.keyCount)
	for index := range 1 + g.IntN(min(g.keyCount-start, g.keyCount/4)) {
		changes = append(changes, storage.Change{Kind: kv.Delete, Key: g.formatKey(start + index)})
	}
	return changes
}

func (g historyGenerator) drawChanges() (changes []storage.Change) {
	deletionPercent := []int{0, 10, 10, 100}[g.IntN(4)]
	if g.IntN(15) == 0 {
		return g.drawRangeDeletion()
	}
	for _, key := range g.drawKeys([]int{3, 30, 30, 500}[g.IntN(4)]) {
		change := storage.Change{Kind: kv.Put, Key: key, Value: []byte{}}
		switch draw := g.IntN(200); {
		case g.IntN(100) < deletionPercent:
			change = storage.Change{Kind: kv.Delete, Key: key}
		case draw < 70:
			change = storage.Change{Kind: kv.Add, Key: key, Amount: int64(g.Uint64()) >> g.IntN(64)}
		case draw < 100:
			change.Value = kv.FormatInteger(g.Int64N(1000))
		case draw == 100:
			change.Value = bytes.Repeat([]byte{byte(g.Uint32())}, 20_000)
		default:
			for range g.IntN(20) {
				change.Value = strconv.AppendUint(change.Value, g.Uint64(), 36)
			}
		}
		changes = append(changes, change)
	}
	return changes
}

// describeReads prints the results of scans of the first and last rowLimit rows of r, and of lookups of keys.
func describeReads(t *testing.T, v storage.View, r kv.Range, rowLimit int, keys [][]byte) (lines []string) {
	addRow := func(label string, row kv.Row) {
		lines = append(lines, fmt.Sprint(label, string(row.Key), " ", uint64(row.Version), computeChecksum(row.Value)))
		if !v.MayContain(row.Key) {
			t.Errorf("MayContain(%q) is false for a row that exists", row.Key)
		}
	}
	require.NoError(t, v.Scan(r, func(row kv.Row) bool {
		addRow("scan ", row)
		return len(lines) < rowLimit
	}))
	require.NoError(t, v.ScanReverse(r, func(row kv.Row) bool {
		addRow("reverse scan ", row)
		return len(lines) < 2*rowLimit
	}))
	require.NoError(t, v.Get(keys, func(keyIndex int, row kv.Row) { addRow(fmt.Sprint("get ", keyIndex, " "), row) }))
	for _, key := range keys[:len(keys)/4] {
		require.NoError(t, v.GetRecent(key, func(row kv.Row) { addRow("recent ", row) }))
	}
	return append(lines, fmt.Sprint("timestamp ", uint64(v.Timestamp())))
}

// compareViews expects equal results from all views.
func (g historyGenerator) compareViews(t *testing.T, views []storage.View) {
	r, rowLimit, keys := kv.Range{}, g.keyCount, g.drawKeys(150)
	if g.IntN(4) > 0 {
		start := g.IntN(g.keyCount)
		r, rowLimit = kv.Range{Start: g.formatKey(start), End: g.formatKey(start + g.IntN(g.keyCount/4))}, 1+g.IntN(300)
	}
	if g.IntN(2) == 0 {
		r.Start = g.formatKey(1 + g.IntN(g.keyCount))
		r.End = kv.PrefixRange(r.Start[:len("{00000}")]).End
	}
	expected := describeReads(t, views[0], r, rowLimit, keys)
	for viewIndex, v := range views[1:] {
		for index, actual := range describeReads(t, v, r, rowLimit, keys) {
			if actual != expected[index] {
				t.Fatalf("result %d of view %d at timestamp %d is %q, expected %q", index, viewIndex+1, v.Timestamp(), actual, expected[index])
			}
		}
	}
}

// One history goes to a base in memory, to the levels, and to a base that migrates to the tiers at some
// point, compacts in the background with some partition size, and loses power. No read may tell them apart.
func TestLayoutsAreEquivalent(t *testing.T) {
	for seed := range *metamorphicSeedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			compareLayouts(t, seed)
		})
	}
}

func compareLayouts(t *testing.T, seed int) {
	const stepCount = 450 // This includes two epochs of tier 2.
	g := historyGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
	g.keyCount = 100 << g.IntN(7)
	firstTiersStep := 1 + seed%2*g.IntN(stepCount/2)
	inMemory, err := membase.NewEngine().OpenBase(0)
	require.NoError(t, err)
	_, inLevels := openTestBase(t, Options{FS: vfs.NewMem(), Gate: version.NewGate(version.V1)})
	disk := &crashableDisk{MemFS: vfs.NewCrashableMem()}
	options := Options{FS: disk, Gate: version.NewGate(version.V1), SizeDivisor: 1 << (9 + seed/2%3*3), MaxOpenTableCount: 16, UsesSeveralCores: seed%6 == 0}
	options.DeletionSettleTime = 10 * time.Millisecond
	engine := openTestEngine(t, options)
	defer func() { require.NoError(t, engine.Close()) }()
	tested, err := engine.OpenBase(0)
	require.NoError(t, err)

	var heldViews []storage.View
	isPinned := false
	for step := 1; step <= stepCount; step++ {
		if step == firstTiersStep {
			options.Gate.Raise(version.V2)
		}
		var views []storage.View
		changes := g.drawChanges()
		for _, b := range []storage.Base{inMemory, inLevels, tested} {
			require.NoError(t, commitChanges(b, kv.Timestamp(step), changes))
			views = append(views, openView(t, b))
		}
		g.compareViews(t, views)
		if heldViews == nil || g.IntN(20) == 0 {
			require.NoError(t, tested.(*base).Pin("held", views[2]))
			isPinned = step >= firstTiersStep && views[2].(*view).levels == nil
			if heldViews, views = views, heldViews; views != nil {
				g.compareViews(t, views)
			}
		}
		for _, v := range views {
			v.Close()
		}
		if g.IntN(40) > 0 {
			continue
		}
		disk = &crashableDisk{MemFS: disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(g.Uint64(), 0))})}
		require.NoError(t, engine.Close())
		options.FS = disk
		engine = openTestEngine(t, options)
		tested, err = engine.OpenBase(0)
		require.NoError(t, err)
		pins, err := tested.(*base).OpenPins()
		require.NoError(t, err)
		if heldViews[2] = pins["held"]; isPinned != (pins["held"] != nil) {
			t.Fatalf("after step %d the pins are %v, expected a pin: %t", step, pins, isPinned)
		}
		if !isPinned {
			heldViews = nil
		}
	}
	for _, v := range heldViews {
		v.Close()
	}
	waitUntil(t, "the levels are deleted", func() bool {
		_, err := disk.Stat(testShardDirectory + "/" + rowsName)
		return isNotExist(err)
	})
}
