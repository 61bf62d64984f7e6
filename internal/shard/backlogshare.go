package shard

// Half of a worker's backlog budget is reserved in equal parts, so the shard that holds the cut back can always receive.
// Any shard may borrow from the other half. The backlogs and windows of all shards add up to at most the budget.

func (b *budgets) getReservedBacklogBytes() int { return b.backlogBytes / 2 / max(b.replicaCount, 1) }

// measureBorrowedBacklog must precede the acknowledgments of a tick, which would otherwise offer the same bytes again.
func (w *Worker) measureBorrowedBacklog() {
	reservedBytes, borrowedBytes := w.budgets.getReservedBacklogBytes(), 0
	for _, r := range w.replicas.running {
		borrowedBytes += max(r.state.BacklogBytes()-reservedBytes, 0)
	}
	w.budgets.borrowedBacklogBytes = borrowedBytes
}

// computeBacklogWindow returns how many more bytes a shard with a backlog of usedBytes may request.
func (b *budgets) computeBacklogWindow(usedBytes int) int {
	unborrowedBytes := max(b.backlogBytes/2-b.borrowedBacklogBytes, 0)
	return max(b.getReservedBacklogBytes()-usedBytes, 0) + unborrowedBytes/b.replicaCount
}
