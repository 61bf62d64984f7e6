package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// A primary's checkpoint that passes the confirmed cut also writes its commits to the base's
// archive (S5), because a promotion at that cut would lose them, and the tables keep only rows.

// A replica holds the end of its archive in memory, until that has a share of the worker's budget or maxArchiveTailBytes.
const (
	archiveTailDivisor  = 1024
	maxArchiveTailBytes = 256 << 10
)

// getArchiveStart returns the timestamp above which the archive must have every commit, or kv.MaxTimestamp.
// That is zero until the standby has confirmed a cut to this process on this timeline, which deletes nothing.
func (s *localShard) getArchiveStart() kv.Timestamp {
	isAllowed := s.site.Allows(version.V3) || s.store.HasArchive()
	isUnused := s.site.Mode != nil && (len(s.site.remoteNodes) == 0 || s.site.IsArchiveDiscarded())
	if !isAllowed || isUnused || !s.state.Mode().Role.IsPrimary() {
		return kv.MaxTimestamp
	}
	return kv.Timestamp(s.getProgress().GetCut())
}

func (c *checkpointer) getRetention() shardstate.Retention {
	return shardstate.Retention{After: c.getArchiveStart(), MinSegmentBytes: min(c.budgets.totalBytes/archiveTailDivisor, maxArchiveTailBytes)}
}

// maybeShrinkArchive frees disk space without waiting for the next checkpoint. A stale replica has yet to export its archive.
func (r *replica) maybeShrinkArchive() {
	c := &r.checkpoints
	if !r.store.HasArchive() || c.isRunning || r.imports.catchUp != nil || r.state.IsStale() || !r.store.CanShrinkArchive(r.getArchiveStart()) {
		return
	}
	checkpoint := r.state.BeginArchiveCheckpoint(c.getRetention())
	c.isRunning = true
	r.jobs.run(checkpoint.Run, func() {
		c.isRunning = false
		r.store.FinishCheckpoint(checkpoint)
	})
}

// measureArchive adds the replica to the worker's gauges and to the node's counters.
func (r *replica) measureArchive(gauges *publishedStats) {
	stats, start := r.shared.config.Stats, r.getArchiveStart()
	current, previous := r.store.GetCommitCounters(), r.publishedCounters
	r.publishedCounters = current
	gauges.archiveBytes += r.store.MeasureArchiveBytes(start)
	if start == kv.MaxTimestamp || r.site.LimitLiftedReason == "" {
		return
	}
	gauges.archivingCount++
	stats.ArchivedBytes.Add(current.ArchivedBytes - previous.ArchivedBytes)
	stats.ArchiveRecordBytes.Add(current.RecordBytes - previous.RecordBytes)
	stats.UnprotectedBytes.Add(current.AppliedBytes - previous.AppliedBytes)
}
