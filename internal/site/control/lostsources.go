package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// listLostSources returns the shards that hold lost commits. The other site's
// count only while it is a standby of this timeline, because only then can this
// site tell which of its commits are lost.
func (m *shardMonitor) listLostSources() []*wire.LostSource {
	sources := m.listLocalLostSources()
	if m.link.getStandbyProgress(m.state.Mode.Timeline) != nil {
		for _, source := range m.link.details.GetLostSources() {
			remote := source.CloneVT()
			remote.Remote, sources = true, append(sources, remote)
		}
	}
	return sources
}

// listMergeableSources omits the standby's shards whose history has not been proven. A rollback may still find
// that their lost commits have left the kept history below the fork (H4), which their entries must record.
func (m *shardMonitor) listMergeableSources() []*wire.LostSource {
	return slices.DeleteFunc(m.listLostSources(), func(source *wire.LostSource) bool {
		return source.Remote && !m.table.hasProvenStandby(source.Shard, m.state.Mode.Timeline)
	})
}

// hasProvenStandby reports whether the standby of shard has acknowledged a prefix of timeline.
func (table shardTable) hasProvenStandby(shard uint32, timeline uint64) bool {
	return int(shard) < len(table) && table[shard].GetTimeline() == timeline && table[shard].GetHistoryCheck() == wire.HistoryCheck_HISTORY_PROVEN
}

func (m *shardMonitor) listLocalLostSources() []*wire.LostSource {
	sources := slices.DeleteFunc(m.table.listLostSources(), func(source *wire.LostSource) bool { return m.mayRollBackBelowFork(kv.ShardID(source.Shard)) })
	for _, source := range sources {
		source.AbandonedTimelines = m.state.AbandonedTimelines
	}
	return sources
}

// countUnreportedShards returns how many shards of this site may hold lost commits that its table lacks.
func (m *shardMonitor) countUnreportedShards() (count uint32) {
	for index := range m.table {
		if shard := kv.ShardID(index); !m.table[shard].HasApplied(m.state.Mode) && !m.state.IsDestroyed(shard) || m.mayRollBackBelowFork(shard) {
			count++
		}
	}
	return count
}

// countUnreportedStandbyShards is like countUnreportedShards for the standby.
func (m *shardMonitor) countUnreportedStandbyShards() uint32 {
	timeline, details, remote := m.state.Mode.Timeline, m.link.details, m.state.Remote
	if m.link.getStandbyProgress(timeline) == nil {
		// After a restart, only the replicated summary shows that the other site has rejoined.
		// A standby of an earlier timeline follows by itself, and then exports its commits above the fork.
		if !remote.GetRole().IsStandby() || m.state.GetTombstoneState() != wire.Timeline_RECORDING {
			return 0
		}
	} else if details != nil && details.Timeline == timeline {
		return details.UnreportedShardCount
	}
	return uint32(len(m.table))
}

// countAllUnreportedShards returns how many shards listLostSources may omit, or zero on a standby.
func (m *shardMonitor) countAllUnreportedShards() uint32 {
	if m.state.Mode.Role != wire.Role_ROLE_PRIMARY {
		return 0
	}
	return m.countUnreportedShards() + m.countUnreportedStandbyShards()
}

// mergeSupervisor assigns lost commits to this node's collector, and follows its progress.
type mergeSupervisor struct {
	*nodeView
	monitor *shardMonitor
	term    uint64
	// mergeProgress is the latest from the collector, or nil.
	mergeProgress   *wire.MergeProgress
	nextLostSources time.Duration
}

// sendLostSources renews the collector's assignment.
func (s *mergeSupervisor) sendLostSources() {
	if s.state.Mode.Role != wire.Role_ROLE_PRIMARY || s.env.Now() < s.nextLostSources {
		return
	}
	s.nextLostSources = s.env.Now() + timing.LostSourcesInterval
	assignment := &wire.LostSources{Timeline: s.state.Mode.Timeline, Sources: s.monitor.listMergeableSources(), ControlTerm: s.term}
	if s.monitor.isReconciliationLogComplete() {
		assignment.Tombstones = s.state.GetTombstoneState()
	}
	s.env.Send(s.config.Self, assignment)
}

// isReconciliationLogComplete reports whether the other site has caught up on this
// timeline or does not exist, and neither site holds lost commits.
func (m *shardMonitor) isReconciliationLogComplete() bool {
	hasCaughtUp := m.state.LimitState == wire.LimitState_LIMIT_ENFORCED && m.link.getStandbyProgress(m.state.Mode.Timeline) != nil
	return (hasCaughtUp || m.state.LimitState == wire.LimitState_LIMIT_NO_STANDBY) &&
		m.countAllUnreportedShards() == 0 && len(m.listLostSources()) == 0 && m.countShardsAwaitingLostBatches() == 0
}

func (m *shardMonitor) countShardsAwaitingLostBatches() (shardCount uint64) {
	for index := range m.table {
		if m.table[index].GetAwaitsLostBatches() {
			shardCount++
		}
	}
	// Each holder has pages for at least one shard.
	return max(shardCount, uint64(len(m.state.ListExportHolders())))
}

func (s *mergeSupervisor) getFinishedTombstones() wire.Timeline_TombstoneState {
	finished := s.mergeProgress.GetFinishedTombstones()
	if finished == wire.Timeline_NONE || s.mergeProgress.Timeline != s.state.Mode.Timeline || !s.monitor.isReconciliationLogComplete() {
		return wire.Timeline_NONE
	}
	return finished
}

func (s *mergeSupervisor) countLostBatches() (totalCount, unmergedCount uint64) {
	mergedCounts := map[wire.LostSourceID]uint32{}
	if s.mergeProgress.GetTimeline() == s.state.Mode.Timeline {
		for _, source := range s.mergeProgress.Sources {
			mergedCounts[source.ID()] = source.BatchCount
		}
	}
	for _, source := range s.monitor.listLostSources() {
		totalCount += uint64(source.BatchCount)
		unmergedCount += uint64(source.BatchCount - min(source.BatchCount, mergedCounts[source.ID()]))
	}
	// The batches that a shard has yet to receive count as one.
	awaitedCount := s.monitor.countShardsAwaitingLostBatches()
	return totalCount + awaitedCount, unmergedCount + awaitedCount
}

func (s *mergeSupervisor) getPendingEntryCount() uint64 {
	if s.state.Mode.Role != wire.Role_ROLE_PRIMARY || s.mergeProgress.GetTimeline() != s.state.Mode.Timeline {
		return 0
	}
	return s.mergeProgress.GetPendingCount()
}
