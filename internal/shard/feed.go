package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The readers of old commits may use a share of a worker's memory, or enough for one feed on every replica.
const (
	logReaderBudgetDivisor    = 16
	minLogReaderBytesPerShard = 1 << 20
)

func (r *replica) serveChanges(from kv.NodeID, request *wire.FetchChanges) {
	r.changes.Serve(from, request, r.raft.GetAppliedLog(), r.worker.reserveLogReader)
}

// reserveLogReader reports whether a further log reader fits into the budget, after evicting those of slow feeds if necessary.
func (w *Worker) reserveLogReader() bool {
	limitBytes := max(w.budgets.totalBytes/logReaderBudgetDivisor, len(w.replicas)*minLogReaderBytesPerShard)
	if w.measureLogReaders() >= limitBytes {
		for _, r := range w.replicas {
			r.changes.RemoveIdleCursors(timing.FeedFetchTimeout)
		}
	}
	return w.measureLogReaders() < limitBytes
}

// maintainChangeHistory runs every timing.MarkInterval.
func (r *replica) maintainChangeHistory() {
	r.state.UpdateLogIndex(r.raft.GetAppliedLog().GetFirstIndex(), r.raft.AppliedPosition().Index)
	r.changes.RemoveIdleCursors(timing.FeedCursorTimeout)
}

func (w *Worker) measureLogReaders() (byteCount int) {
	for _, r := range w.replicas {
		byteCount += r.changes.GetUsedBytes()
	}
	return byteCount
}
