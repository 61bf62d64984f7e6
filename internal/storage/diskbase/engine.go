// Package diskbase implements storage.Base on disk.
//
// The rows of a shard are in a tiers.Tree. Until the deployment version allows that, and
// while they migrate, they are in the levels of a Pebble database. Metadata and changed-key
// lists are side files that compactions never rewrite. The directory of a shard holds:
//
//	STATE             checkpoint timestamp, small metadata, names of the other files
//	STATE.next        the STATE of a commit in progress
//	N.table           a table of the tiers
//	NAME.pin          the timestamp and the tables of a pinned view
//	N.meta            one large metadata value
//	N-TIMESTAMP.keys  the keys that one batch changed
//	NAME.commits      a segment of the archive
//	N.tmp             a file of an uncommitted batch
//	rows/             the Pebble database
//
// A batch or compaction syncs its files and then commits by renaming STATE.next. Only
// a batch with rows for the levels commits earlier: see levelsWriter.commit.
package diskbase

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	defaultCacheBytes      = 64 << 20
	defaultDiffBudgetBytes = 1 << 30
	defaultOpenTableCount  = 4096
	destroyedSuffix        = ".destroyed"
)

// Options configures an Engine. The zero value is usable.
type Options struct {
	// Gate decides the format of new rows.
	Gate *version.Gate
	// CacheBytes is the memory of all shards for indexes, filters and blocks. Indexes and the
	// filters that lookups depend on take about 0.3% of the tables' size, even if that is more.
	CacheBytes int64
	// PageCacheBytes is the size of all tables above which their reads bypass the page cache. Zero is no limit.
	PageCacheBytes int64
	// MaxOpenTableCount bounds the file descriptors of all shards. Further tables are opened for each read.
	MaxOpenTableCount int
	// DiffBudgetBytes bounds the changed-key lists. Open shards get equal shares.
	DiffBudgetBytes int64
	// DiffBudgetPercent raises a shard's share to this percentage of its tables. A copy
	// takes time in proportion to the data, and needs the keys that changed meanwhile.
	DiffBudgetPercent int64
	// CompactionConcurrency bounds the compactions of all shards together. The
	// default is a quarter of GOMAXPROCS, between 1 and 4. It doubles while a shard is behind.
	CompactionConcurrency int
	// MinCompactionRate is the bytes per second that compactions may write however small their debt is.
	MinCompactionRate float64
	// SizeDivisor and UsesSeveralCores are those of tiers.Environment.
	SizeDivisor      int64
	UsesSeveralCores bool
	Logger           *slog.Logger
	// OnFailure is called from any goroutine when background work fails, or any read
	// finds corruption. It must not block; the node should stop.
	OnFailure func(error)
	// WaitToWrite may delay a batch's write of byteCount bytes to a table or key list.
	WaitToWrite func(byteCount int)
	// WaitToCompact does so for a compaction, less the nearer urgency is to 1. The default is WaitToWrite.
	WaitToCompact func(byteCount int, urgency float64)
	// WaitToCopy does so for the tables of a full copy. The default is WaitToWrite.
	WaitToCopy func(byteCount int)
	// IsSpaceLow, if not nil, is called from any goroutine. While it returns true, a commit starts the merges that deletions allow.
	IsSpaceLow func() bool
	// DeletionSettleTime is how long after its last large batch a deletion counts as finished. The default is 75 s.
	DeletionSettleTime time.Duration
	// FS replaces the operating system's file system in tests.
	FS vfs.FS
}

// Engine implements storage.Engine. It is safe for concurrent use.
type Engine struct {
	directory       string
	options         Options
	environment     tiers.Environment
	levelsCache     levelsCache
	scheduler       *compactionScheduler
	migrationBudget migrationBudget
	// compactionLimiter has a token for each byte that compactions may write.
	compactionLimiter *rate.Limiter
	// writtenBytes counts the bytes of batches and compactions, and compactedBytes those of compactions.
	writtenBytes, compactedBytes atomic.Uint64
	// levelsReadCount counts Pebble's block reads that missed the page cache.
	levelsReadCount atomic.Uint64
	// temporaryCount numbers the files of uncommitted batches.
	temporaryCount atomic.Uint64
	// reservedBytes is the sum of all values of spaceReservation.
	reservedBytes atomic.Int64
	purgeMutex    sync.Mutex

	mutex sync.Mutex
	// bases is by directory, and has a nil entry for a shard that is being opened or destroyed.
	bases map[string]*base
	// openBases is immutable, and nil if bases has changed since it was listed.
	openBases []*base
}

// Open returns the engine whose shards are subdirectories of directory.
func Open(directory string, options Options) (*Engine, error) {
	options.CacheBytes = cmp.Or(options.CacheBytes, defaultCacheBytes)
	options.MaxOpenTableCount = cmp.Or(options.MaxOpenTableCount, defaultOpenTableCount)
	options.DiffBudgetBytes = cmp.Or(options.DiffBudgetBytes, defaultDiffBudgetBytes)
	options.CompactionConcurrency = cmp.Or(options.CompactionConcurrency, min(max(runtime.GOMAXPROCS(0)/4, 1), 4))
	options.MinCompactionRate = cmp.Or(options.MinCompactionRate, defaultMinCompactionRate)
	options.PageCacheBytes = cmp.Or(options.PageCacheBytes, math.MaxInt64)
	options.DeletionSettleTime = cmp.Or(options.DeletionSettleTime, defaultDeletionSettleTime)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.WaitToWrite == nil {
		options.WaitToWrite = func(int) {}
	}
	if options.WaitToCopy == nil {
		options.WaitToCopy = options.WaitToWrite
	}
	if options.WaitToCompact == nil {
		options.WaitToCompact = func(byteCount int, _ float64) { options.WaitToWrite(byteCount) }
	}
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if err := prepareEngineDirectory(options.FS, directory); err != nil {
		return nil, fmt.Errorf("open storage directory %s: %w", directory, err)
	}
	// Both formats have tables open only during the migration, when each has a part of the rows.
	descriptorCount := options.MaxOpenTableCount * 3 / 4
	engine := &Engine{
		directory: directory,
		options:   options,
		environment: tiers.Environment{
			Reader: diskread.NewReader(descriptorCount), Cache: table.NewCache(options.CacheBytes),
			Logger: options.Logger, Gate: options.Gate, SizeDivisor: options.SizeDivisor, UsesSeveralCores: options.UsesSeveralCores,
		},
		levelsCache: levelsCache{capacityBytes: options.CacheBytes, maxOpenTableCount: descriptorCount},
		scheduler:   newCompactionScheduler(options.CompactionConcurrency),
		bases:       map[string]*base{},

		migrationBudget:   migrationBudget{reservedBytes: map[*base]int64{}},
		compactionLimiter: rate.NewLimiter(defaultMinCompactionRate, 4*writeBufferBytes),
	}
	engine.environment.FS = &bufferedFS{options.FS, engine}
	return engine, nil
}

// prepareEngineDirectory creates directory, finishes interrupted deletions and removes unfinished spool pages.
func prepareEngineDirectory(fs vfs.FS, directory string) error {
	if err := fsutil.CreateDirectory(fs, directory); err != nil {
		return err
	}
	names, err := fs.List(directory)
	for _, name := range names {
		if hasExtension(name, destroyedSuffix) || hasExtension(name, temporaryExtension) {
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
	directory := engine.getShardDirectory(shard)
	if _, exists := engine.bases[directory]; exists {
		return fmt.Errorf("base of shard %d is already in use", shard)
	}
	engine.bases[directory] = nil
	return nil
}

// setBase registers the open base of shard. A nil base releases the shard.
func (engine *Engine) setBase(shard kv.ShardID, b *base) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	directory := engine.getShardDirectory(shard)
	if engine.bases[directory], engine.openBases = b, nil; b == nil {
		delete(engine.bases, directory)
	}
}

// findOpenBase returns nil unless the base in directory is open.
func (engine *Engine) findOpenBase(directory string) *base {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	return engine.bases[directory]
}

// listOpenBases returns a slice that the caller must not change.
func (engine *Engine) listOpenBases() []*base {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	if engine.openBases == nil {
		engine.openBases = slices.DeleteFunc(slices.Collect(maps.Values(engine.bases)), func(b *base) bool { return b == nil })
	}
	return engine.openBases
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
	if err != nil {
		return nil, fmt.Errorf("open base %s: %w", engine.getShardDirectory(shard), err)
	}
	return b, nil
}

// DestroyBase implements storage.Engine. It closes the base if that is open.
func (engine *Engine) DestroyBase(shard kv.ShardID) error {
	fs, directory := engine.options.FS, engine.getShardDirectory(shard)
	if b := engine.findOpenBase(directory); b != nil {
		if err := b.Close(); err != nil {
			return err
		}
	}
	if err := engine.reserveShard(shard); err != nil {
		return err
	}
	defer engine.setBase(shard, nil)
	// The rename makes the deletion atomic.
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
	return errors.Join(err, engine.environment.Reader.Close())
}

// chooseReadMode bypasses the page cache once it cannot hold the tables. A read that misses it costs several times as much CPU as a batched one.
func (engine *Engine) chooseReadMode() {
	var totalBytes int64
	for _, b := range engine.listOpenBases() {
		totalBytes += b.getTableBytes()
	}
	if totalBytes <= engine.options.PageCacheBytes {
		return
	}
	if err := engine.environment.Reader.BypassPageCache(); err != nil {
		engine.options.Logger.Warn("asynchronous I/O is unavailable, so disk reads take more CPU", "error", err)
	}
}

// admitWrite paces and counts a batch's write to a table or key list.
func (engine *Engine) admitWrite(byteCount int) {
	engine.options.WaitToWrite(byteCount)
	engine.writtenBytes.Add(uint64(byteCount))
}

// admitImageWrite paces and counts a write of a full copy.
func (engine *Engine) admitImageWrite(byteCount int) {
	engine.options.WaitToCopy(byteCount)
	engine.writtenBytes.Add(uint64(byteCount))
}

func (engine *Engine) reportFailure(err error) {
	engine.options.Logger.Error("storage failure", "error", err)
	if engine.options.OnFailure != nil {
		engine.options.OnFailure(err)
	}
}
