package shard

import (
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The readers of old commits may use a share of a worker's memory, or enough for one feed on every replica.
const (
	logReaderBudgetDivisor    = 16
	minLogReaderBytesPerShard = 1 << 20
)

func (w *Worker) serveChanges(from kv.NodeID, request *wire.FetchChanges) {
	r := w.replicas.byShard[kv.ShardID(request.Shard)]
	if r == nil {
		w.replicas.receiveWithoutReplica(from, request)
		return
	}
	if w.replicas.isUncheckedPrimary(r) || r.isAtUnconfirmedFork() || r.mayAnswerFromLostHistory(request) {
		w.env.Send(from, request.NewReply(wire.Changes_UNAVAILABLE))
		return
	}
	// A feed of the other site must not use the link while commits wait for it. It asks again.
	if w.site.progress.LagCause != "" && slices.Contains(w.site.remoteNodes, from) && !request.Filter.GetIsForRecovery() {
		w.env.Send(from, request.NewReply(wire.Changes_PENDING))
		return
	}
	if limited := r.limitToCheckedChanges(request); limited != nil {
		r.changes.Serve(from, limited, r.raft.GetAppliedLog(), w.reserveLogReader)
	} else {
		w.env.Send(from, request.NewReply(wire.Changes_UNAVAILABLE))
	}
}

// reserveLogReader reports whether a further log reader fits into the budget, after evicting those of slow feeds if necessary.
func (w *Worker) reserveLogReader() bool {
	limitBytes := max(w.budgets.totalBytes/logReaderBudgetDivisor, len(w.replicas.running)*minLogReaderBytesPerShard)
	if w.measureLogReaders() >= limitBytes {
		for _, r := range w.replicas.running {
			r.changes.RemoveIdleCursors(timing.FeedFetchTimeout)
		}
	}
	return w.measureLogReaders() < limitBytes
}

// maintainChangeHistory runs every timing.MarkInterval.
func (r *replica) maintainChangeHistory() {
	log := r.raft.GetAppliedLog()
	r.state.UpdateLogIndex(log.GetFirstIndex(), r.raft.AppliedPosition().Index)
	_, r.historyStart = r.changes.GetStart(log)
	r.changes.RemoveIdleCursors(timing.FeedCursorTimeout)
}

func (w *Worker) findHistoryStart() (wallTime int64) {
	for _, r := range w.replicas.running {
		wallTime = max(wallTime, r.historyStart)
	}
	return wallTime
}

// HistoryStarts holds the wall time at which each worker's change history starts.
type HistoryStarts struct {
	mutex    sync.Mutex
	byWorker map[actor.ID]int64
}

func (h *HistoryStarts) setStart(worker actor.ID, wallTime int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byWorker == nil {
		h.byWorker = map[actor.ID]int64{}
	}
	h.byWorker[worker] = wallTime
}

// GetStart returns the latest of them in Unix nanoseconds, or zero.
func (h *HistoryStarts) GetStart() (wallTime int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, start := range h.byWorker {
		wallTime = max(wallTime, start)
	}
	return wallTime
}

func (w *Worker) measureLogReaders() (byteCount int) {
	for _, r := range w.replicas.running {
		byteCount += r.changes.GetUsedBytes()
	}
	return byteCount
}
