package diskbase

// Stats describes the open bases of an Engine.
type Stats struct {
	// TableBytes and KeyListBytes are the disk space in use. UnmigratedBytes is the part of TableBytes that is in format version 1.
	TableBytes, KeyListBytes, UnmigratedBytes uint64
	// WrittenBytes counts the bytes that batches and compactions wrote since Open, and CompactedBytes those of compactions.
	WrittenBytes, CompactedBytes uint64
	// DiskReadCount and DiskReadBytes count the reads of tables. The page cache may serve them unless BypassesPageCache is set.
	DiskReadCount, DiskReadBytes uint64
	BypassesPageCache            bool
	// CompactionDebtBytes estimates the compaction work that is due.
	CompactionDebtBytes uint64
	// UpperRunBytes is the size of the runs that have yet to be merged with the oldest ones, whether or not that is due.
	UpperRunBytes uint64
	// PendingCompactionCount is the compactions that run or wait for a slot.
	PendingCompactionCount int
	// MaxReadAmplification is the highest number of sorted runs that one key may be in.
	MaxReadAmplification int
	// IndexBytes, FilterBytes and BlockCacheBytes are the memory that Options.CacheBytes is for.
	IndexBytes, FilterBytes, BlockCacheBytes int64
	CacheHits, CacheMisses                   int64
}

// GetStats returns current statistics. It does not wait for the disk.
func (engine *Engine) GetStats() Stats {
	cache, levelsCache, reads := engine.environment.Cache.GetStats(), engine.levelsCache.getMetrics(), engine.environment.Reader.GetStats()
	stats := Stats{
		WrittenBytes: engine.writtenBytes.Load(), CompactedBytes: engine.compactedBytes.Load(),
		DiskReadCount: reads.ReadCount + engine.levelsReadCount.Load(), DiskReadBytes: reads.ReadBytes, BypassesPageCache: engine.environment.Reader.UsesQueue(),
		IndexBytes: cache.IndexBytes, FilterBytes: cache.FilterBytes, BlockCacheBytes: cache.BlockBytes + levelsCache.Size,
		CacheHits: int64(cache.HitCount) + levelsCache.Hits, CacheMisses: int64(cache.MissCount) + levelsCache.Misses,
		PendingCompactionCount: engine.scheduler.countPending(),
	}
	for _, b := range engine.listOpenBases() {
		tree, source := b.tree.GetStats(), b.levels.Load().getMetrics()
		if opened := b.levels.Load(); opened != nil {
			stats.FilterBytes += 8 * int64(len(opened.filter.words))
		}
		debtBytes, _ := b.getCompactionDebt()
		stats.TableBytes += uint64(b.getTableBytes())
		stats.KeyListBytes += uint64(b.state.Load().sumKeyListBytes())
		stats.UnmigratedBytes += uint64(source.diskBytes)
		stats.CompactionDebtBytes += uint64(debtBytes)
		stats.UpperRunBytes += uint64(tree.UpperBytes)
		stats.MaxReadAmplification = max(stats.MaxReadAmplification, tree.MaxRunCount+source.runCount)
	}
	return stats
}
