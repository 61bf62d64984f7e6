package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The readers of old commits may use a share of a worker's memory, or enough for one feed on every replica.
const (
	logReaderBudgetDivisor    = 16
	minLogReaderBytesPerShard = 1 << 20
)

func (r *replica) serveChanges(from kv.NodeID, request *wire.FetchChanges) {
	w := r.worker
	hasFreeMemory := w.measureLogReaders() < max(w.budgets.totalBytes/logReaderBudgetDivisor, len(w.replicas)*minLogReaderBytesPerShard)
	r.changes.Serve(from, request, r.raft.GetAppliedLog(), hasFreeMemory)
}

// maintainChangeHistory runs every timing.MarkInterval.
func (r *replica) maintainChangeHistory() {
	r.state.UpdateLogIndex(r.raft.GetAppliedLog().GetFirstIndex(), r.raft.AppliedPosition().Index)
	r.changes.RemoveIdleCursors()
}

func (w *Worker) measureLogReaders() (byteCount int) {
	for _, r := range w.replicas {
		byteCount += r.changes.GetUsedBytes()
	}
	return byteCount
}
