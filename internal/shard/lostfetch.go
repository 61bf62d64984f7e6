package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxUnconfirmedFetchCount bounds standbyLeader.unconfirmedFetches. The collector repeats a dropped request.
const maxUnconfirmedFetchCount = 8

// unconfirmedFetch is a request for lost batches that waits for a confirmation round.
type unconfirmedFetch struct {
	from    kv.NodeID
	request *wire.FetchLost
	round   uint64
}

// queueFetch holds request until the leadership is confirmed. The primary may have proven
// the history of a successor, whose rollback has marked the batches that this replica has unmarked (H4).
func (l *standbyLeader) queueFetch(from kv.NodeID, request *wire.FetchLost) {
	if len(l.unconfirmedFetches) < maxUnconfirmedFetchCount {
		l.unconfirmedFetches = append(l.unconfirmedFetches, unconfirmedFetch{from, request, l.raft.ConfirmLeadership()})
		l.flushTask.schedule()
	}
}

func (l *standbyLeader) serveConfirmedFetches() {
	for len(l.unconfirmedFetches) > 0 && l.isCurrent() && l.unconfirmedFetches[0].round <= l.raft.ConfirmedRound() {
		fetch := l.unconfirmedFetches[0]
		l.unconfirmedFetches = l.unconfirmedFetches[1:]
		l.fetchLost(fetch.from, fetch.request)
	}
}
