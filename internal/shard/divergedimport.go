package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxDivergedBytes is the size of a shard's lost batches at which a divergedExport waits for the collector.
const maxDivergedBytes = 16 << 20

// maxDivergedDigestCount bounds the batches that a leader recognizes as duplicates.
const maxDivergedDigestCount = 1 << 15

// divergedPage is the last request of a divergedExport that a leader has appended, in the entry at index.
type divergedPage struct{ requestID, index uint64 }

// receiveDivergedExport answers a page once a repeat of it finds it applied.
func (l *leader) receiveDivergedExport(from kv.NodeID, request *wire.DivergedExport) {
	if !l.acceptsDivergedExport(from) || l.isForking() {
		return
	}
	if len(request.Batches) > 0 {
		l.expectDivergedPage()
	}
	result := &wire.DivergedExportResult{Shard: request.Shard, RequestId: request.RequestId}
	switch page := l.divergedPages[from]; {
	case len(request.Batches) == 0:
		result.History = l.state.GetHistory()
		l.env.Send(from, result)
	case page.requestID == request.RequestId:
		if l.HasApplied(page.index) {
			l.env.Send(from, result)
		}
	case l.state.LostBytes() < maxDivergedBytes:
		for _, lost := range request.Batches {
			l.appendDivergedBatch(lost)
		}
		l.divergedPages[from] = divergedPage{request.RequestId, l.AppendBarrier()}
	}
}

// expectDivergedPage keeps the reconciliation log from counting as complete while an export sends pages or compares rows.
func (l *leader) expectDivergedPage() {
	l.nextPageDeadline = l.env.Now() + timing.DivergedExportTimeout
}

// appendDivergedBatch omits a batch that this leader has appended before. Each replica of a history sends the same ones.
func (l *leader) appendDivergedBatch(lost *wire.LostBatch) {
	digest := lost.ComputeDigest()
	if l.divergedDigests[digest] {
		return
	}
	if l.divergedDigests == nil || len(l.divergedDigests) == maxDivergedDigestCount {
		l.divergedDigests = map[uint64]bool{}
	}
	l.divergedDigests[digest] = true
	l.appendRecords().AddDivergedBatch(lost)
}

// spoolDivergedExport takes the pages of a second majority, and returns false if request is for the leader's log.
// A split site has no collector, so the log could take only maxDivergedBytes, and a majority outside the placement has no stable leader.
func (r *replica) spoolDivergedExport(from kv.NodeID, request *wire.DivergedExport) bool {
	if !request.AllowsSpool || !r.site.isSplit() {
		return false
	}
	result := &wire.DivergedExportResult{Shard: request.Shard, RequestId: request.RequestId}
	switch {
	case !r.acceptsDivergedExport(from) || r.shared.budgets.isDiskSpaceLow:
	case len(request.Batches) == 0:
		result.History, result.IsFromFollower = r.state.GetHistory(), !r.raft.IsLeading()
		r.env.Send(from, result)
	default:
		r.shared.spool.getQueue(r.shard).tryAppend(from, request, func() { r.env.Send(from, result) })
	}
	return true
}

func (s *localShard) acceptsDivergedExport(from kv.NodeID) bool {
	return !s.state.IsStale() && s.site.FindMember(uint32(from)).GetSite() == s.site.Site
}

// resolveDivergedBatch returns what the collector gets for lost, which has an Origin. It returns nil
// while the standby may have the history of that origin, because an operator could still keep it.
func (l *leader) resolveDivergedBatch(lost *wire.LostBatch) *wire.LostBatch {
	mode := l.state.Mode()
	// A rejoined shard has all that its primary has kept only above the site's fork, which can be later than its own.
	hasPassedFork := mode.Timeline == l.site.Mode.Timeline && uint64(l.state.ResolvedTimestamp()) > l.site.Timelines[len(l.site.Timelines)-1].ForkTimestamp
	isSettled := mode.Role == wire.Role_ROLE_PRIMARY && (mode.Timeline != lost.Batch.GetTimeline() || len(l.site.remoteNodes) == 0 || l.votes.isLeaderChecked) ||
		mode.Role.IsStandby() && hasPassedFork
	if !isSettled {
		return nil
	}
	selected, err := l.state.SelectLostCommits(lost)
	if err != nil {
		l.env.Logger().Error("cannot decode a batch of a diverged replica", "shard", l.shard, "sequence", lost.Sequence, "error", err)
	}
	return selected
}
