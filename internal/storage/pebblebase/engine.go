// Package pebblebase implements storage.Base with one Pebble database per shard.
//
// Rows reach Pebble only as ingested tables, so it needs neither a WAL nor a
// memtable. Metadata and changed-key lists are side files that compactions never
// rewrite. The directory of a shard holds:
//
//	rows/             the Pebble database
//	STATE             checkpoint timestamp, small metadata, names of the other files
//	STATE.next        the STATE of a commit in progress
//	N.meta            one large metadata value
//	N-TIMESTAMP.keys  the keys that one batch changed
//	N.tmp             a table or key list of an uncommitted batch
//
// A batch with rows commits when its tables are ingested: they include a marker
// row with the batch's sequence number, and recovery picks the state file that
// names the same number. A batch without rows commits by renaming STATE.next.
package pebblebase

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/jinhai-freight/plimsoll/internal/fsutil"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	defaultCacheBytes      = 64 << 20
	defaultDiffBudgetBytes = 1 << 30
	defaultOpenTableCount  = 4096
	destroyedSuffix        = ".destroyed"
)

// Options configures an Engine. The zero value is usable.
type Options struct {
	// CacheBytes is the size of the block cache that all shards share.
	CacheBytes int64
	// MaxOpenTableCount bounds the file descriptors of all shards. Reopening a table costs several disk reads.
	MaxOpenTableCount int
	// DiffBudgetBytes bounds the changed-key lists. Open shards get equal shares.
	DiffBudgetBytes int64
	// DiffBudgetPercent raises a shard's share to this percentage of its tables. A copy
	// takes time in proportion to the data, and needs the keys that changed meanwhile.
	DiffBudgetPercent int64
	// CompactionConcurrency bounds the compactions of all shards together. The
	// default is a quarter of GOMAXPROCS, between 1 and 4. It doubles while a shard is behind.
	CompactionConcurrency int
	Logger                *slog.Logger
	// OnFailure is called from any goroutine when background work fails or finds
	// corruption. It must not block; the node should stop.
	OnFailure func(error)
	// WaitToWrite may delay a write of byteCount bytes to a table or key list.
	WaitToWrite func(byteCount int)
	// FS replaces the operating system's file system in tests.
	FS vfs.FS
}

// Engine implements storage.Engine. It is safe for concurrent use.
type Engine struct {
	directory string
	options   Options
	cache     *pebble.Cache
	fileCache *pebble.FileCache
	// directDescriptors and directMemory are the budgets of all directTables.
	directDescriptors, directMemory *semaphore.Weighted
	scheduler                       *compactionScheduler
	// compactionLimiter has a token for each byte that compactions may write.
	compactionLimiter *rate.Limiter
	// writtenBytes counts the bytes of batches and compactions.
	writtenBytes atomic.Uint64
	// diskReadCount counts the block reads that missed the page cache.
	diskReadCount atomic.Uint64
	// temporaryCount numbers the files of uncommitted batches.
	temporaryCount atomic.Uint64

	mutex sync.Mutex
	// bases has a nil entry for a shard that is being opened or destroyed.
	bases map[kv.ShardID]*base
}

// Open returns the engine whose shards are subdirectories of directory.
func Open(directory string, options Options) (*Engine, error) {
	options.CacheBytes = cmp.Or(options.CacheBytes, defaultCacheBytes)
	options.MaxOpenTableCount = cmp.Or(options.MaxOpenTableCount, defaultOpenTableCount)
	options.DiffBudgetBytes = cmp.Or(options.DiffBudgetBytes, defaultDiffBudgetBytes)
	options.CompactionConcurrency = cmp.Or(options.CompactionConcurrency, min(max(runtime.GOMAXPROCS(0)/4, 1), 4))
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.WaitToWrite == nil {
		options.WaitToWrite = func(int) {}
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if err := prepareEngineDirectory(options.FS, directory); err != nil {
		return nil, fmt.Errorf("open storage directory %s: %w", directory, err)
	}
	directTableCount := options.MaxOpenTableCount / 4
	engine := &Engine{
		directory: directory,
		options:   options,
		cache:     pebble.NewCache(options.CacheBytes),
		fileCache: pebble.NewFileCache(min(runtime.GOMAXPROCS(0), 8), options.MaxOpenTableCount-directTableCount),
		scheduler: newCompactionScheduler(options.CompactionConcurrency),
		bases:     map[kv.ShardID]*base{},

		directDescriptors: semaphore.NewWeighted(int64(directTableCount)),
		directMemory:      semaphore.NewWeighted(options.CacheBytes / 2),
		compactionLimiter: rate.NewLimiter(minCompactionRate, 4*writeBufferBytes),
	}
	engine.options.FS = &bufferedFS{yieldingFS{options.FS, &engine.diskReadCount}, engine}
	return engine, nil
}

// prepareEngineDirectory creates directory and finishes interrupted deletions.
func prepareEngineDirectory(fs vfs.FS, directory string) error {
	if err := fsutil.CreateDirectory(fs, directory); err != nil {
		return err
	}
	names, err := fs.List(directory)
	for _, name := range names {
		if hasExtension(name, destroyedSuffix) {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
		}
	}
	return err
}

func (engine *Engine) getShardDirectory(shard kv.ShardID) string {
	return engine.options.FS.PathJoin(engine.directory, fmt.Sprintf("shard-%04d", shard))
}

// reserveShard excludes other opens and deletions of shard until setBase.
func (engine *Engine) reserveShard(shard kv.ShardID) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	if _, exists := engine.bases[shard]; exists {
		return fmt.Errorf("base of shard %d is already in use", shard)
	}
	engine.bases[shard] = nil
	return nil
}

// setBase registers the open base of shard. A nil base releases the shard.
func (engine *Engine) setBase(shard kv.ShardID, b *base) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	if engine.bases[shard] = b; b == nil {
		delete(engine.bases, shard)
	}
}

func (engine *Engine) listOpenBases() []*base {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(engine.bases)), func(b *base) bool { return b == nil })
}

// getShare divides a budget of the node among its open shards.
func (engine *Engine) getShare(budgetBytes int64) int64 {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	return budgetBytes / int64(max(len(engine.bases), 1))
}

// OpenBase implements storage.Engine. Different shards may be opened in parallel.
func (engine *Engine) OpenBase(shard kv.ShardID) (storage.Base, error) {
	if err := engine.reserveShard(shard); err != nil {
		return nil, err
	}
	b, err := openBase(engine, shard)
	engine.setBase(shard, b)
	if err != nil {
		return nil, fmt.Errorf("open base %s: %w", engine.getShardDirectory(shard), err)
	}
	return b, nil
}

// DestroyBase implements storage.Engine. It closes the base if that is open.
func (engine *Engine) DestroyBase(shard kv.ShardID) error {
	engine.mutex.Lock()
	b := engine.bases[shard]
	engine.mutex.Unlock()
	if b != nil {
		if err := b.Close(); err != nil {
			return err
		}
	}
	if err := engine.reserveShard(shard); err != nil {
		return err
	}
	defer engine.setBase(shard, nil)
	// The rename makes the deletion atomic.
	fs, directory := engine.options.FS, engine.getShardDirectory(shard)
	err := fs.Rename(directory, directory+destroyedSuffix)
	if isNotExist(err) {
		return nil
	}
	if err == nil {
		err = fsutil.SyncDirectory(fs, engine.directory)
	}
	if err == nil {
		err = fs.RemoveAll(directory + destroyedSuffix)
	}
	if err != nil {
		return fmt.Errorf("destroy base %s: %w", directory, err)
	}
	return nil
}

// Close closes every open base and releases the caches.
func (engine *Engine) Close() error {
	var err error
	for _, b := range engine.listOpenBases() {
		err = errors.Join(err, b.Close())
	}
	engine.scheduler.stop()
	engine.fileCache.Unref()
	engine.cache.Unref()
	return err
}

// admitWrite paces and counts a write to a table or key list.
func (engine *Engine) admitWrite(byteCount int) {
	engine.options.WaitToWrite(byteCount)
	engine.writtenBytes.Add(uint64(byteCount))
}

func (engine *Engine) reportFailure(err error) {
	engine.options.Logger.Error("storage failure", "error", err)
	if engine.options.OnFailure != nil {
		engine.options.OnFailure(err)
	}
}

// Stats describes the open bases of an Engine.
type Stats struct {
	// TableBytes and KeyListBytes are the disk space in use.
	TableBytes, KeyListBytes uint64
	// WrittenBytes counts the bytes that batches and compactions wrote since Open.
	WrittenBytes uint64
	// DiskReadCount counts the block reads that missed the page cache, except those of compactions.
	DiskReadCount uint64
	// CompactionDebtBytes estimates the compaction work that is due.
	CompactionDebtBytes uint64
	// PendingCompactionCount is the compactions that run or wait for a slot.
	PendingCompactionCount int
	// MaxReadAmplification is the highest number of sorted runs in one shard.
	MaxReadAmplification   int
	CacheHits, CacheMisses int64
}

// GetStats returns current statistics. It may block briefly.
func (engine *Engine) GetStats() Stats {
	cache := engine.cache.Metrics()
	stats := Stats{WrittenBytes: engine.writtenBytes.Load(), CacheHits: cache.Hits, CacheMisses: cache.Misses}
	stats.DiskReadCount, stats.PendingCompactionCount = engine.diskReadCount.Load(), engine.scheduler.countPending()
	for _, b := range engine.listOpenBases() {
		b.addStats(&stats)
	}
	return stats
}
