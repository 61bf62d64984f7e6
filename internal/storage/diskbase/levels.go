package diskbase

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// levels is the Pebble database that holds the rows in format version 1. Rows reach
// it only as ingested tables, so it needs neither a WAL nor a memtable.
type levels struct {
	db            *pebble.DB
	cache         *levelsCache
	scheduler     *pebbleScheduler
	filter        *levelsFilter
	writerOptions sstable.WriterOptions
	// metrics is as old as the last commit.
	metrics atomic.Pointer[levelsMetrics]
}

type levelsMetrics struct {
	diskBytes, debtBytes int64
	runCount             int
	isBehind, isStalled  bool
	// usesLastLevelFilters is set if those fit in the block cache. They save a block
	// read for each absent key, but a filter that is not cached is a read of hundreds of KiB.
	usesLastLevelFilters bool
}

func openLevels(engine *Engine, shard kv.ShardID, directory string) (_ *levels, err error) {
	opened := &levels{cache: &engine.levelsCache, scheduler: &pebbleScheduler{scheduler: engine.scheduler}}
	options := engine.newPebbleOptions(shard, opened.scheduler)
	options.Cache, options.FileCache = opened.cache.acquire()
	if opened.db, err = pebble.Open(directory, options); err != nil {
		opened.cache.release()
		return nil, err
	}
	opened.writerOptions = options.MakeWriterOptions(0, opened.db.TableFormat())
	opened.refreshMetrics(engine)
	opened.filter = newLevelsFilter(min(engine.getShare(engine.options.CacheBytes), engine.options.CacheBytes/typicalBaseCount), opened.getMetrics().diskBytes)
	return opened, nil
}

func (l *levels) close() error {
	defer l.cache.release()
	return l.db.Close()
}

func (l *levels) refreshMetrics(engine *Engine) {
	l.metrics.Store(summarizeMetrics(l.db.Metrics(), engine.getShare(engine.options.CacheBytes)))
	l.scheduler.client.setBehind(l.getMetrics().isBehind)
}

func summarizeMetrics(metrics *pebble.Metrics, cacheBytes int64) *levelsMetrics {
	first, last := &metrics.Levels[0], &metrics.Levels[len(metrics.Levels)-1]
	return &levelsMetrics{
		diskBytes: int64(metrics.DiskSpaceUsage()), runCount: metrics.ReadAmp(),
		// Pebble estimates no debt while the level below L0 is empty.
		debtBytes: max(int64(metrics.Compact.EstimatedDebt), first.TablesSize),
		isBehind:  first.Sublevels >= behindRunCount, isStalled: first.Sublevels >= stallRunCount,

		usesLastLevelFilters: last.TablesSize/tableBytesPerFilterByte <= cacheBytes/2,
	}
}

// getMetrics returns zeros if l is nil.
func (l *levels) getMetrics() levelsMetrics {
	if l == nil {
		return levelsMetrics{}
	}
	return *l.metrics.Load()
}

func (l *levels) ingestTables(paths []string) error { return l.db.Ingest(context.Background(), paths) }

// readMarker returns the sequence number of the last ingested batch.
func (l *levels) readMarker() (uint64, error) {
	value, closer, err := l.db.Get(markerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	sequence, _ := binary.Uvarint(value)
	return sequence, closer.Close()
}
