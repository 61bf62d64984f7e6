package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// digestPageBytes is part of the wire format, because digests depend on where pages end.
const digestPageBytes = 16 << 20

// digestQueue hashes one page at a time for all replicas of a worker, so a
// verification of any size leaves cores and disk bandwidth for commits.
type digestQueue struct {
	env       actor.Env
	responder *responder
	requests  []pendingDigest
}

type pendingDigest struct {
	snapshots *snapshotSet
	from      kv.NodeID
	request   *wire.Digest
}

// addRequest rejects added if maxCount requests are waiting.
func (q *digestQueue) addRequest(added pendingDigest, maxCount int) {
	isRetransmission := slices.ContainsFunc(q.requests, func(pending pendingDigest) bool {
		return pending.from == added.from && pending.request.RequestId == added.request.RequestId
	})
	switch {
	case isRetransmission:
	case len(q.requests) >= maxCount:
		q.responder.reject(added.from, added.request, wire.Failure_FAILURE_OVERLOADED)
	default:
		if q.requests = append(q.requests, added); len(q.requests) == 1 {
			q.startNextDigest()
		}
	}
}

// startNextDigest starts the first request of the queue, which stays there while it runs.
func (q *digestQueue) startNextDigest() {
	for ; len(q.requests) > 0; q.requests = slices.Delete(q.requests, 0, 1) {
		pending := q.requests[0]
		request := pending.request
		var page storage.PageDigest
		failure := pending.snapshots.startJob(request.Timestamp, pending.snapshots.state.Mode().Timeline, func(snapshot *storage.Snapshot) (err error) {
			page, err = snapshot.DigestPage(request.StartKey, request.PreviousDigest, digestPageBytes)
			return err
		}, func() {
			q.env.Send(pending.from, &wire.DigestResult{
				Shard: request.Shard, RequestId: request.RequestId, Digest: page.Digest, RowCount: page.RowCount, NextKey: page.NextKey,
			})
			q.requests = slices.Delete(q.requests, 0, 1)
			q.startNextDigest()
		})
		if failure == wire.Failure_FAILURE_NONE {
			return
		}
		q.responder.reject(pending.from, request, failure)
	}
}
