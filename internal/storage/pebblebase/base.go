package pebblebase

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// base implements storage.Base. Locks are taken in the order of the fields.
type base struct {
	engine        *Engine
	shard         kv.ShardID
	fs            vfs.FS
	directory     string
	db            *pebble.DB
	scheduler     *schedulerClient
	writerOptions sstable.WriterOptions

	usesLastLevelFilters atomic.Bool
	// tableBytes and tableCount describe the tables after the last batch.
	tableBytes, tableCount atomic.Int64
	lookups                lookupState
	readCompaction         readCompaction
	// These determine the rate of compactions, and are as old as tableBytes.
	compactionDebtBytes atomic.Uint64
	isCompactionUrgent  atomic.Bool

	// closing tells long reads to give up useMutex.
	closing atomic.Bool
	// useMutex is held for reading during every use of db, and for writing by Close.
	useMutex sync.RWMutex

	// commitMutex keeps state and the rows in db consistent with each other.
	commitMutex sync.Mutex
	state       atomic.Pointer[state]
	// failure is set when a commit may or may not be durable.
	failure error
	// obsoleteMetaFiles are deleted once no view refers to them.
	obsoleteMetaFiles []string

	viewMutex sync.Mutex
	views     map[*view]struct{}
}

func (b *base) getPath(name string) string { return b.fs.PathJoin(b.directory, name) }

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

func (b *base) NewView() (storage.View, error) {
	if !b.beginUse() {
		return nil, storage.ErrClosed
	}
	defer b.endUse()
	b.commitMutex.Lock()
	defer b.commitMutex.Unlock()
	if b.failure != nil {
		return nil, b.failure
	}
	created := newView(b)
	b.viewMutex.Lock()
	defer b.viewMutex.Unlock()
	b.views[created] = struct{}{}
	return created, nil
}

func (b *base) listViews() []*view {
	b.viewMutex.Lock()
	defer b.viewMutex.Unlock()
	return slices.Collect(maps.Keys(b.views))
}

func (b *base) NewBatch(recordKeys bool) (storage.Batch, error) {
	if !b.beginUse() {
		return nil, storage.ErrClosed
	}
	defer b.endUse()
	shallow, err := b.renewShallowSnapshot()
	if err != nil {
		return nil, err
	}
	return &batch{base: b, recordKeys: recordKeys, shallowSnapshot: shallow}, nil
}

func (b *base) Close() error {
	b.closing.Store(true)
	b.readCompaction.cancel()
	b.useMutex.Lock()
	defer b.useMutex.Unlock()
	if b.db == nil {
		return nil
	}
	b.dropShallowSnapshot()
	var err error
	for _, open := range b.listViews() {
		err = errors.Join(err, open.release())
	}
	err = errors.Join(err, b.db.Close())
	b.db = nil
	b.engine.setBase(b.shard, nil)
	return err
}

// refreshAfterWrite makes later reads use the current tables.
func (b *base) refreshAfterWrite() {
	b.adaptToSize(b.db.Metrics())
	for _, open := range b.listViews() {
		open.iterators.clear()
	}
}

// adaptToSize updates the settings that depend on the size of the tables.
func (b *base) adaptToSize(metrics *pebble.Metrics) {
	total := metrics.Total()
	b.tableBytes.Store(total.TablesSize)
	b.tableCount.Store(total.TablesCount)
	b.readCompaction.setRunCount(metrics.ReadAmp())
	b.scheduler.setBehind(metrics.Levels[0].Sublevels >= behindRunCount)
	b.chooseFilterUse(metrics)
	b.recordCompactionDebt(metrics)
}

func (b *base) getKeyListBudget() int64 {
	options := &b.engine.options
	return max(b.engine.getShare(options.DiffBudgetBytes), b.tableBytes.Load()*options.DiffBudgetPercent/100)
}

// chooseFilterUse enables the Bloom filters of the last level if they fit in the
// block cache. They save a block read for each absent key, but a filter that is not
// cached is a read of hundreds of KiB.
func (b *base) chooseFilterUse(metrics *pebble.Metrics) {
	filterBytes := metrics.Levels[len(metrics.Levels)-1].TablesSize / tableBytesPerFilterByte
	b.usesLastLevelFilters.Store(filterBytes <= b.engine.getShare(b.engine.options.CacheBytes)/2)
}

func (b *base) getIteratorOptions() *pebble.IterOptions {
	return &pebble.IterOptions{UseL6Filters: b.usesLastLevelFilters.Load()}
}

func (b *base) addStats(stats *Stats) {
	if !b.beginUse() {
		return
	}
	defer b.endUse()
	metrics := b.db.Metrics()
	stats.TableBytes += metrics.DiskSpaceUsage()
	stats.KeyListBytes += uint64(b.state.Load().sumKeyListBytes())
	stats.CompactionDebtBytes += metrics.Compact.EstimatedDebt
	stats.MaxReadAmplification = max(stats.MaxReadAmplification, metrics.ReadAmp())
}
