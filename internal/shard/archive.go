package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
	policy := s.site.GetLimitPolicy()
	isUnused := policy == wire.LimitWithoutStandby || s.site.IsArchiveDiscarded()
	lacksSiteState := s.site.Mode == nil
	if lacksSiteState && !s.store.HasArchive() || isUnused || !s.state.Mode().Role.IsPrimary() {
		return kv.MaxTimestamp
	}
	return policy.GetIrrevocableTimestamp(s.getProgress())
}

func (c *checkpointer) getRetention() shardstate.Retention {
	if c.snapshots.isRetired {
		// The replica has moved to another node, which has copied the archive.
		return shardstate.Retention{After: kv.MaxTimestamp}
	}
	after := c.getArchiveStart()
	// A replica that returns to a rolled-back majority hears the cut of another history, which confirms none of its own commits.
	if hasLease, _ := c.raft.GetHistoryLease(); !hasLease && after != kv.MaxTimestamp {
		after = 0
	}
	return shardstate.Retention{After: after, MinSegmentBytes: min(c.budgets.totalBytes/archiveTailDivisor, maxArchiveTailBytes)}
}

// maybeShrinkArchive frees disk space without waiting for the next checkpoint.
func (r *replica) maybeShrinkArchive() {
	if r.state.IsStale() {
		r.maybeDeleteExportedArchive()
	}
	c := &r.checkpoints
	if !r.store.HasArchive() || c.isRunning || r.imports.catchUp != nil || r.state.IsStale() || !r.store.CanShrinkArchive(c.getRetention().After) {
		return
	}
	checkpoint := r.state.BeginArchiveCheckpoint(c.getRetention())
	c.isRunning = true
	r.jobs.run(checkpoint.Run, func() {
		c.isRunning = false
		r.store.FinishCheckpoint(checkpoint)
	})
}

// maybeDeleteExportedArchive frees the space that a stale replica's row diff needs. Each exported commit returns in that diff, as an
// entry of the reconciliation log. While the disk has room for both, the archive stays, because a restarted export would find only rows.
func (r *replica) maybeDeleteExportedArchive() {
	c, staleness := &r.checkpoints, r.state.GetStaleness()
	if !r.store.HasArchive() || c.isRunning || c.hasDeletedSegments || !r.state.Mode().Role.IsStandby() {
		return
	}
	isExported := staleness.IsRefilled || r.standby != nil && r.standby.lostRowsBarrier != 0
	archiveBytes := r.store.MeasureArchiveBytes(0)
	if !isExported || uint64(archiveBytes) <= c.budgets.spareDiskBytes {
		return
	}
	r.env.Logger().Info("deleting the exported commit archive to make room for a row diff", "shard", r.shard, "bytes", archiveBytes)
	c.hasDeletedSegments = true
	r.jobs.run(r.store.NewSegmentDeletion(), func() {})
}

// measureArchive adds the replica to the worker's gauges and to the node's counters.
func (r *replica) measureArchive(gauges *publishedStats) {
	stats, start := r.shared.config.Stats, r.getArchiveStart()
	current, previous := r.store.GetCommitCounters(), r.publishedCounters
	r.publishedCounters = current
	gauges.archiveBytes += r.store.MeasureArchiveBytes(start)
	if start == kv.MaxTimestamp || r.site.IsLimitEnforced() {
		return
	}
	gauges.archivingCount++
	stats.ArchivedBytes.Add(current.ArchivedBytes - previous.ArchivedBytes)
	stats.ArchiveRecordBytes.Add(current.RecordBytes - previous.RecordBytes)
	stats.UnprotectedBytes.Add(current.AppliedBytes - previous.AppliedBytes)
}
