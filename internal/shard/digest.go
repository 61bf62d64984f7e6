package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// digestPageBytes is part of the wire format, because digests depend on where pages end.
const digestPageBytes = 16 << 20

// pendingDigest is a request in a worker's queue. A worker hashes one page at a
// time, so a verification of any size leaves cores and disk bandwidth for commits.
type pendingDigest struct {
	replica *replica
	from    kv.NodeID
	request *wire.Digest
}

func (r *replica) receiveDigest(from kv.NodeID, request *wire.Digest) {
	r.waitUntilApplied(kv.Timestamp(request.Timestamp), func() {
		w := r.worker
		isRetransmission := slices.ContainsFunc(w.digests, func(pending pendingDigest) bool {
			return pending.from == from && pending.request.RequestId == request.RequestId
		})
		switch {
		case isRetransmission:
		case len(w.digests) >= maxPinCount*len(w.replicas):
			w.reject(from, request, wire.Failure_FAILURE_OVERLOADED)
		default:
			if w.digests = append(w.digests, pendingDigest{r, from, request}); len(w.digests) == 1 {
				w.startNextDigest()
			}
		}
	})
}

// startNextDigest starts the first request of the queue, which stays there while it runs.
func (w *Worker) startNextDigest() {
	for ; len(w.digests) > 0; w.digests = slices.Delete(w.digests, 0, 1) {
		pending := w.digests[0]
		request := pending.request
		var page storage.PageDigest
		failure := pending.replica.startPinJob(request.Timestamp, pending.replica.state.Mode().Timeline, func(snapshot *storage.Snapshot) (err error) {
			page, err = snapshot.DigestPage(request.StartKey, request.PreviousDigest, digestPageBytes)
			return err
		}, func() {
			w.env.Send(pending.from, &wire.DigestResult{
				Shard: request.Shard, RequestId: request.RequestId, Digest: page.Digest, RowCount: page.RowCount, NextKey: page.NextKey,
			})
			w.digests = slices.Delete(w.digests, 0, 1)
			w.startNextDigest()
		})
		if failure == wire.Failure_FAILURE_NONE {
			return
		}
		w.reject(pending.from, request, failure)
	}
}
