package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const lostSourcesInterval = 50 * time.Millisecond

// listLostSources returns the shards that hold lost commits. The other site's
// count only while it is a standby of this timeline, because only then can this
// site tell which of its commits are lost.
func (l *leader) listLostSources() []*wire.LostSource {
	sources := l.table.listLostSources()
	if l.link.getStandbyProgress(l.state.Mode.Timeline) != nil {
		for _, source := range l.link.details.GetLostSources() {
			remote := source.CloneVT()
			remote.Remote, sources = true, append(sources, remote)
		}
	}
	return sources
}

// sendLostSources puts this node's collector to work.
func (l *leader) sendLostSources() {
	if l.state.Mode.Role != wire.Role_ROLE_PRIMARY || l.env.Now() < l.nextLostSources {
		return
	}
	l.nextLostSources = l.env.Now() + lostSourcesInterval
	assignment := &wire.LostSources{Timeline: l.state.Mode.Timeline, Sources: l.listLostSources(), ControlTerm: l.term}
	if l.isReconciliationLogComplete() {
		assignment.Tombstones = l.state.GetTombstoneState()
	}
	l.env.Send(l.config.Self, assignment)
}

// isReconciliationLogComplete reports whether the other site has caught up on this
// timeline, and neither site holds lost commits.
func (l *leader) isReconciliationLogComplete() bool {
	return l.state.LimitState == wire.LimitState_LIMIT_ENFORCED && l.link.getStandbyProgress(l.state.Mode.Timeline) != nil &&
		l.shards.PendingCount == 0 && len(l.listLostSources()) == 0
}

func (l *leader) getFinishedTombstones() wire.Timeline_TombstoneState {
	finished := l.mergeProgress.GetFinishedTombstones()
	if finished == wire.Timeline_NONE || l.mergeProgress.Timeline != l.state.Mode.Timeline || !l.isReconciliationLogComplete() {
		return wire.Timeline_NONE
	}
	return finished
}

func (l *leader) countLostBatches() (totalCount, unmergedCount uint64) {
	mergedCounts := map[wire.LostSourceID]uint32{}
	if l.mergeProgress.GetTimeline() == l.state.Mode.Timeline {
		for _, source := range l.mergeProgress.Sources {
			mergedCounts[source.ID()] = source.BatchCount
		}
	}
	for _, source := range l.listLostSources() {
		totalCount += uint64(source.BatchCount)
		unmergedCount += uint64(source.BatchCount - min(source.BatchCount, mergedCounts[source.ID()]))
	}
	return totalCount, unmergedCount
}

func (l *leader) getPendingEntryCount() uint64 {
	if l.state.Mode.Role != wire.Role_ROLE_PRIMARY || l.mergeProgress.GetTimeline() != l.state.Mode.Timeline {
		return 0
	}
	return l.mergeProgress.GetPendingCount()
}
