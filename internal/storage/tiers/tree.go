// Package tiers keeps the rows of one replica in tables, as range-partitioned tiers.
//
// The key space is divided into partitions. A partition is a stack of runs, each the part of
// one table that lies in the partition's range. Its oldest run is the bottom, and has most of
// its rows; the others are its upper runs. A batch adds a run to each partition that it touches.
// A tier merge replaces upper runs of similar age with one, and a full merge replaces all runs.
//
// Invariants:
//   - A partition's runs are descending by the sequence number of their tables, and a key's
//     entry in an earlier run is newer than its entry in a later one.
//   - A table's entries outside the partitions that list it are dead. So partitions may be
//     split at any time, but joined only by a full merge of all of them, or if they have no runs.
//   - A table's file exists while any Version lists it.
//
// The package does not decide what is durable: its caller stores each Manifest.
package tiers

import (
	"cmp"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	deployment "github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// TableExtension ends the name of every file of a Tree.
const TableExtension = ".table"

// Environment is what all trees of a node share.
type Environment struct {
	// FS should buffer writes, which come a block at a time.
	FS     vfs.FS
	Reader *diskread.Reader
	Cache  *table.Cache
	Logger *slog.Logger
	Gate   *deployment.Gate
	// SizeDivisor divides every size in the policy, so that a small Tree has the shape of one that many times as large. Zero means one.
	SizeDivisor int64
	// UsesSeveralCores writes each table twice as fast. It is off because a node has as many tables in progress
	// as it can spare cores. Turn it on for a replica that has a machine to itself. See journal/partitioned-tiers.md.
	UsesSeveralCores bool

	// lastNumber is shared so that a late Builder.Abort cannot delete a table of a reopened Tree.
	lastNumber atomic.Uint64
}

// ScaleSize applies SizeDivisor.
func (environment *Environment) ScaleSize(byteCount int64) int64 {
	return byteCount / cmp.Or(environment.SizeDivisor, 1)
}

func (environment *Environment) reserveNumber(number uint64) {
	for last := environment.lastNumber.Load(); last < number; last = environment.lastNumber.Load() {
		environment.lastNumber.CompareAndSwap(last, number)
	}
}

// Tree is the tables of one directory. It is safe for concurrent use, but only one Apply and one Compaction may run at a time.
type Tree struct {
	environment *Environment
	directory   string
	// fanIn is the number of runs that a tier merge joins.
	fanIn uint64

	diskBytes    atomic.Int64
	versionCount atomic.Uint64
	// isLoaded is set once every table of the current and all later versions has its index in memory.
	isLoaded atomic.Bool
	// keepsFiles is set once an unreferenced table may still be in a durable Manifest.
	keepsFiles atomic.Bool

	// openFiles has the *file of every table on disk as a key.
	openFiles          sync.Map
	batchDeletionCount atomic.Int64
	hints              hintQueue

	// survey and hasJustReclaimed belong to Compact.
	survey           survey
	hasJustReclaimed bool
	// reclaimedInputBytes is the input of the running merge, if that frees deleted rows.
	reclaimedInputBytes atomic.Int64

	mutex          sync.Mutex
	current        *Version
	hasImageWriter bool
}

// Open returns the Tree that current describes, and a Version for each of retained, which the caller
// must release. It deletes all other tables of directory, and reads none. Trees with
// consecutive values of seed compact at different times.
func Open(environment *Environment, directory string, seed uint64, current Manifest, retained []Manifest) (*Tree, []*Version, error) {
	tree := &Tree{environment: environment, directory: directory, fanIn: minFanIn + seed%fanInSpread}
	files := map[uint64]*file{}
	var versions []*Version
	for _, manifest := range append([]Manifest{current}, retained...) {
		decoded, err := tree.decodeManifest(manifest, files)
		if err != nil {
			return nil, nil, err
		}
		versions = append(versions, tree.newVersion(decoded))
	}
	tree.current = versions[0]
	return tree, versions[1:], tree.reconcileDirectory(files)
}

// reconcileDirectory checks that the expected tables exist, and deletes the others. It empties expected.
func (tree *Tree) reconcileDirectory(expected map[uint64]*file) error {
	names, err := tree.environment.FS.List(tree.directory)
	if err != nil {
		return err
	}
	var obsoleteNumbers []uint64
	for _, name := range names {
		stem, isTable := strings.CutSuffix(name, TableExtension)
		number, err := strconv.ParseUint(stem, 10, 64)
		if !isTable || err != nil {
			continue
		}
		tree.environment.reserveNumber(number)
		if expected[number] == nil {
			obsoleteNumbers = append(obsoleteNumbers, number)
		}
		delete(expected, number)
	}
	for number := range expected {
		return fmt.Errorf("%s is missing", tree.getPath(number))
	}
	for _, number := range obsoleteNumbers {
		tree.deleteTable(number)
	}
	return nil
}

// AcquireVersion returns the current Version, which the caller must release.
func (tree *Tree) AcquireVersion() *Version {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	return tree.current.Acquire()
}

// GetStats describes the current Version.
func (tree *Tree) GetStats() Stats {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	return tree.current.stats
}

// GetDiskBytes returns the size of the tables of all versions.
func (tree *Tree) GetDiskBytes() int64 { return tree.diskBytes.Load() }

// GetReplacedBytes returns the size of the tables that the current Version does not list.
func (tree *Tree) GetReplacedBytes() int64 {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	total := tree.GetDiskBytes()
	for _, f := range tree.current.files {
		total -= f.FileBytes
	}
	return max(total, 0)
}

// GetReclaimedInputBytes returns the input of the running merge if Stats.DebtBytes does not include it, and otherwise zero.
func (tree *Tree) GetReclaimedInputBytes() int64 { return tree.reclaimedInputBytes.Load() }

// Load reads the indexes and filters that lookups would otherwise read when they first need them.
// It calls poll before each partition, and stops if that fails.
func (tree *Tree) Load(poll func() error) error {
	version := tree.AcquireVersion()
	defer version.Release()
	for _, p := range version.partitions {
		if err := cmp.Or(poll(), p.load()); err != nil {
			return err
		}
	}
	tree.isLoaded.Store(true)
	version.isLoaded.Store(true)
	return version.adjustFilters()
}

// Apply makes the result of edit current, and takes over its tables. The caller must hold the
// previous Version until the returned Manifest is durable, or call KeepFiles.
func (tree *Tree) Apply(edit *Edit) (Manifest, error) {
	defer edit.Discard()
	previous := tree.current
	draft := layout{sequence: previous.sequence, partitions: previous.clonePartitions()}
	if err := edit.applyTo(&draft); err != nil {
		return Manifest{}, err
	}
	next := tree.newVersion(draft)
	if edit.keepsContent {
		next.contentID = previous.contentID
	} else {
		for _, f := range edit.files {
			tree.batchDeletionCount.Add(f.DeletionCount)
		}
	}
	err := next.adjustFilters()
	tree.mutex.Lock()
	tree.current = next
	tree.mutex.Unlock()
	previous.Release()
	tree.hints.addHints(&edit.hints)
	return next.GetManifest(), err
}

// Derive returns the result of edit on source, or on no rows if that is nil, and takes over the tables
// of edit. The current Version does not change. Unless it fails, the caller must release the result.
func (tree *Tree) Derive(source *Version, edit *Edit) (*Version, error) {
	defer edit.Discard()
	draft := layout{partitions: []partition{newPartition(kv.Range{})}}
	if source != nil {
		draft = layout{sequence: source.sequence, partitions: source.clonePartitions()}
	}
	if err := edit.applyTo(&draft); err != nil {
		return nil, err
	}
	derived := tree.newVersion(draft)
	// Its first reads load the filters of the runs that have become upper ones.
	derived.isLoaded.Store(false)
	return derived, nil
}

// KeepFiles stops the deletion of tables for good.
func (tree *Tree) KeepFiles() { tree.keepsFiles.Store(true) }

// Close calls KeepFiles and releases the current Version.
func (tree *Tree) Close() {
	tree.KeepFiles()
	tree.current.Release()
}
