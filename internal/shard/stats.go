package shard

import "sync/atomic"

// Stats is shared by a node's workers, and may be read from any goroutine.
type Stats struct {
	// Counters.
	ElectionCount, ShedCount, CheckpointCount, CatchUpBytes atomic.Uint64
	// Gauges.
	ReplicaCount, LeaderCount, InDoubtCount, DeltaBytes, BacklogBytes, RetainedBytes, OutcomeBytes, RowCacheBytes atomic.Int64
	// SuccessorCount counts the followers that would lead next. SuccessorCacheBytes is their part of RowCacheBytes.
	SuccessorCount, SuccessorCacheBytes atomic.Int64
	// DeltaLimitBytes is the sum of the workers' bounds on DeltaBytes.
	DeltaLimitBytes atomic.Int64
	// IndexedCount counts the replicas whose delta has an index.
	IndexedCount atomic.Int64
	// UrgentWorkerCount is the number of workers that need checkpoints to free memory or disk space soon.
	UrgentWorkerCount atomic.Int64
	// ArchiveBytes is the size of the commit archives that the standby still needs. ArchivingCount replicas extend theirs.
	ArchiveBytes, ArchivingCount atomic.Int64
	// Those replicas have applied UnprotectedBytes of commits. ArchivedBytes of these have become ArchiveRecordBytes on disk.
	UnprotectedBytes, ArchivedBytes, ArchiveRecordBytes atomic.Uint64
	// SpooledPageCount counts the pages in the workers' spools, including those that are being written or deleted.
	// A stopped diverged replica counts as one page until its export ends, so that a removal of the node waits for it too.
	SpooledPageCount atomic.Int64
	// UncomparedWorkerCount workers have started with a replica that may yet prove to have diverged.
	UncomparedWorkerCount atomic.Int64
	// OutageLogBytes is the disk space of the outage logs that the node holds.
	OutageLogBytes atomic.Int64
	// LogReaderBytes is the memory of the replays for change feeds.
	LogReaderBytes atomic.Int64
	History        HistoryStarts
	Snapshots      HeldSnapshots
}

// GetUsedBytes returns the memory that counts against the workers' budgets.
func (s *Stats) GetUsedBytes() int64 {
	return s.DeltaBytes.Load() + s.BacklogBytes.Load() + s.RetainedBytes.Load() + s.OutcomeBytes.Load() + s.RowCacheBytes.Load() + s.LogReaderBytes.Load()
}

// publishedStats is one worker's present contribution to Stats.
type publishedStats struct {
	electionCount, shedCount                                                         uint64
	replicaCount, leaderCount, inDoubtCount, deltaBytes, backlogBytes, retainedBytes int
	outcomeBytes, rowCacheBytes, urgentCount, logReaderBytes                         int
	successorCount, successorCacheBytes, indexedCount, deltaLimitBytes               int
	archiveBytes, archivingCount                                                     int64
}

func (w *Worker) publishStats() {
	current := publishedStats{electionCount: w.host.ElectionCount(), replicaCount: len(w.replicas.running), logReaderBytes: w.measureLogReaders()}
	current.shedCount, current.deltaLimitBytes = w.host.ShedCount(), w.budgets.deltaBytes
	for _, r := range w.replicas.retired {
		if !r.hasRetiredLog {
			current.retainedBytes += r.store.MeasureDeltaMemory() + r.store.MeasurePinnedBytes() + r.state.OutcomeBytes()
		}
	}
	if w.budgets.isCheckpointUrgent() {
		current.urgentCount = 1
	}
	for _, r := range w.replicas.running {
		current.deltaBytes += r.store.MeasureDeltaMemory()
		current.retainedBytes += r.state.LostBytes() + r.store.MeasurePinnedBytes()
		current.outcomeBytes += r.state.OutcomeBytes()
		r.measureArchive(&current)
		if r.store.IsIndexed() {
			current.indexedCount++
		}
		if r.isSuccessor {
			current.successorCount++
			current.successorCacheBytes += r.store.RowCacheBytes()
		}
		current.backlogBytes += r.state.BacklogBytes()
		current.rowCacheBytes += r.store.RowCacheBytes()
		if r.leader != nil {
			current.leaderCount++
			current.inDoubtCount += r.state.InDoubtCount()
		}
	}
	stats, previous := w.config.Stats, w.published
	stats.History.setStart(w.config.Actor, w.findHistoryStart())
	stats.LogReaderBytes.Add(int64(current.logReaderBytes - previous.logReaderBytes))
	stats.ElectionCount.Add(current.electionCount - previous.electionCount)
	stats.ShedCount.Add(current.shedCount - previous.shedCount)
	stats.ReplicaCount.Add(int64(current.replicaCount - previous.replicaCount))
	stats.LeaderCount.Add(int64(current.leaderCount - previous.leaderCount))
	stats.InDoubtCount.Add(int64(current.inDoubtCount - previous.inDoubtCount))
	stats.DeltaBytes.Add(int64(current.deltaBytes - previous.deltaBytes))
	stats.BacklogBytes.Add(int64(current.backlogBytes - previous.backlogBytes))
	stats.RetainedBytes.Add(int64(current.retainedBytes - previous.retainedBytes))
	stats.OutcomeBytes.Add(int64(current.outcomeBytes - previous.outcomeBytes))
	stats.RowCacheBytes.Add(int64(current.rowCacheBytes - previous.rowCacheBytes))
	stats.SuccessorCount.Add(int64(current.successorCount - previous.successorCount))
	stats.SuccessorCacheBytes.Add(int64(current.successorCacheBytes - previous.successorCacheBytes))
	stats.IndexedCount.Add(int64(current.indexedCount - previous.indexedCount))
	stats.DeltaLimitBytes.Add(int64(current.deltaLimitBytes - previous.deltaLimitBytes))
	stats.UrgentWorkerCount.Add(int64(current.urgentCount - previous.urgentCount))
	stats.ArchiveBytes.Add(current.archiveBytes - previous.archiveBytes)
	stats.ArchivingCount.Add(current.archivingCount - previous.archivingCount)
	w.published = current
}
