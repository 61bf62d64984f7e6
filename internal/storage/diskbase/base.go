package diskbase

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

// base implements storage.Base. Locks are taken in the order of the fields.
type base struct {
	engine    *Engine
	shard     kv.ShardID
	fs        vfs.FS
	directory string
	tree      *tiers.Tree
	compactor *compactor
	// compactionFailure is the result of the last background step.
	compactionFailure atomic.Pointer[error]

	// servesNoReads makes new tables bypass the page cache.
	servesNoReads atomic.Bool
	// needsCheckpoint is set while Engine.Purge waits for one.
	needsCheckpoint atomic.Bool

	// closing tells long jobs to release useMutex.
	closing atomic.Bool
	// useMutex is held for reading during every use of tree and levels, and for writing by Close.
	useMutex sync.RWMutex
	isClosed bool

	pins pinSet
	// retained is nil once it has been taken.
	retained atomic.Pointer[storage.RetainedBatch]

	// commitMutex keeps state, tree and levels consistent with each other.
	commitMutex sync.Mutex
	state       atomic.Pointer[state]
	// levels is nil until a row is written in format version 1, and again after the migration.
	levels atomic.Pointer[levels]
	// failure is set when a commit may or may not be durable.
	failure error
	// obsoleteMetaFiles are deleted once no view refers to them.
	obsoleteMetaFiles []string

	format formatSwitch

	viewMutex sync.Mutex
	views     map[*view]struct{}
}

func (b *base) getPath(name string) string { return b.fs.PathJoin(b.directory, name) }

// SetServesReads implements storage.CachingBase.
func (b *base) SetServesReads(servesReads bool) { b.servesNoReads.Store(!servesReads) }

// beginUse prevents Close until endUse. It returns false if Close has started.
func (b *base) beginUse() bool {
	if !b.useMutex.TryRLock() {
		return false
	}
	if b.closing.Load() {
		b.endUse()
		return false
	}
	return true
}

func (b *base) endUse() { b.useMutex.RUnlock() }

// withUse calls use between beginUse and endUse, or returns storage.ErrClosed.
func (b *base) withUse(use func() error) error {
	if !b.beginUse() {
		return storage.ErrClosed
	}
	defer b.endUse()
	return use()
}

func (b *base) NewView() (created storage.View, err error) {
	err = b.withUse(func() error {
		b.commitMutex.Lock()
		defer b.commitMutex.Unlock()
		if b.failure == nil {
			created = b.addView(b.state.Load(), b.tree.AcquireVersion())
		}
		return b.failure
	})
	return created, err
}

// addView takes over the reference to tables. If viewed has levels, it must be the current state.
func (b *base) addView(viewed *state, tables *tiers.Version) *view {
	created := &view{base: b, state: viewed, tables: tables}
	if viewed.hasLevels() {
		created.levels = b.levels.Load().newSnapshot()
	}
	b.viewMutex.Lock()
	defer b.viewMutex.Unlock()
	b.views[created] = struct{}{}
	return created
}

func (b *base) listViews() []*view {
	b.viewMutex.Lock()
	defer b.viewMutex.Unlock()
	return slices.Collect(maps.Keys(b.views))
}

// ensureLevels opens or creates the levels, unless they are open.
func (b *base) ensureLevels() (opened *levels, err error) {
	err = b.withUse(func() (err error) {
		b.commitMutex.Lock()
		defer b.commitMutex.Unlock()
		if opened = b.levels.Load(); opened == nil {
			opened, err = openLevels(b.engine, b.shard, b.getPath(rowsName))
			b.levels.Store(opened)
		}
		return err
	})
	return opened, err
}

func (b *base) createTemporaryFile() (file vfs.File, path string, err error) {
	path = b.getPath(strconv.FormatUint(b.engine.temporaryCount.Add(1), 10) + temporaryExtension)
	err = b.withUse(func() (err error) {
		file, err = b.fs.Create(path, tiers.BatchWrites)
		return err
	})
	return file, path, err
}

func (b *base) Close() (err error) {
	b.closing.Store(true)
	b.useMutex.Lock()
	defer b.useMutex.Unlock()
	if b.isClosed {
		return nil
	}
	b.isClosed = true
	b.compactor.client.unregister()
	if timer := b.compactor.surveys.timer; timer != nil {
		timer.Stop()
	}
	for _, open := range b.listViews() {
		err = errors.Join(err, open.release())
	}
	// The tree is nil if the base could not be opened. It closes first, so that the tables of pins stay on disk.
	if b.tree != nil {
		b.tree.Close()
	}
	b.pins.releaseAll()
	if source := b.levels.Load(); source != nil {
		err = errors.Join(err, source.close())
	}
	b.engine.setBase(b.shard, nil)
	b.engine.releaseMigrationSpace(b)
	return err
}

// refreshLevels makes later reads use the current tables of the levels. It requires commitMutex.
func (b *base) refreshLevels() {
	source := b.levels.Load()
	if source == nil {
		return
	}
	source.refreshMetrics(b.engine)
	for _, open := range b.listViews() {
		if open.levels != nil {
			open.levels.iterators.clear()
		}
	}
}

// getTableBytes returns the disk space of the rows, with those that only views and pins need.
func (b *base) getTableBytes() int64 {
	return b.tree.GetDiskBytes() + b.levels.Load().getMetrics().diskBytes
}
