package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// applySliceBytes bounds the compressed batches that one replica applies at a time. Each step
// of an election or a stream waits for the slices of all the worker's replicas.
const applySliceBytes = 32 << 10

// applyBacklogs runs at most once per batch of events. A slice for each queued progress
// update would hold the streams' batches and acknowledgments back until the backlogs are empty.
func (w *Worker) applyBacklogs() {
	if !w.isApplyDue {
		return
	}
	w.isApplyDue = false
	hasMore := false
	for _, r := range w.replicas.listStandbyReplicas() {
		hasMore = r.applyUpToCut() || hasMore
	}
	if hasMore {
		w.env.Post(func() { w.isApplyDue = true })
	}
}

// applyUpToCut applies a slice of a standby's received batches up to the site's cut. It
// pauses while the deltas are full; checkpoints then make room.
func (r *replica) applyUpToCut() (hasMore bool) {
	cut := r.getApplyLimit()
	if !r.state.Mode().Role.IsStandby() || r.state.Applied() >= cut || r.state.IsStale() {
		return false
	}
	// The replica that holds the watermark back must go on, or no checkpoint could free memory.
	if r.shared.budgets.isDeltaFull() && (r.checkpoints.isRunning || r.state.Applied() > kv.Timestamp(r.getProgress().GetWatermark())) {
		return false
	}
	if err := r.state.ApplyCheckedUpTo(cut, applySliceBytes, r.assertOwnsMutations); err != nil {
		r.jobs.fail(err)
	}
	r.shared.reporter.isDue = true
	r.applied.resumeWaiters()
	return r.state.Applied() < cut && r.state.BacklogBytes() > 0
}

// readStandby serves a read at or below the cut. Any replica can, because what
// it has applied never changes within a timeline.
func (r *replica) readStandby(from kv.NodeID, request *wire.Read) {
	if !r.isOnTimeline(request.Timeline) || !r.state.Mode().Role.IsStandby() {
		r.shared.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		return
	}
	r.applied.waitUntilApplied(kv.Timestamp(request.Timestamp), r.reads.newRead(from, request, nil).run)
}

// receiveStreamAck advances a leader's stream, and prepares the other replicas to take it over.
func (r *replica) receiveStreamAck(from kv.NodeID, ack *wire.StreamAck) {
	if ack.IsPassive && r.primary != nil {
		r.primary.receiveStreamAck(from, ack)
	}
	// An unchecked process starts no outage log, so only the former subscriber can answer its challenge (O3).
	answersForLog := r.site.isProcessUnchecked() && r.subscription.ReachesEmptyLog(ack)
	if ack.IsPassive || r.subscription.IsSuperseded(ack, r.env.Now()) && !answersForLog {
		return
	}
	r.subscription.Record(from, ack, r.env.Now())
	r.exports.updateRefillPin(ack)
	if ack.Subscriber != 0 {
		r.subscription.MaybeSendProbe(r.env)
		return
	}
	if r.primary == nil {
		return
	}
	r.primary.receiveStreamAck(from, ack)
	if copied := r.subscription.TakeCopy(r.env.Now()); copied != nil {
		for _, voter := range r.raft.AppliedPosition().Voters {
			if node := kv.NodeOfReplica(voter); node != r.site.self {
				r.env.Send(node, copied)
			}
		}
	}
}

// mergedPosition is the last lost batch that a collector has reported as merged into
// the reconciliation log of timeline. Its successor on another node starts from the first.
type mergedPosition struct{ timeline, sequence uint64 }

func (p *mergedPosition) recordRequest(request *wire.FetchLost) {
	if request.Timeline != p.timeline || request.AfterSequence > p.sequence {
		*p = mergedPosition{request.Timeline, request.AfterSequence}
	}
}

// fetchLost serves the commits that forks have saved for the reconciliation log.
func (l *leader) fetchLost(from kv.NodeID, request *wire.FetchLost) {
	if request.BaseStale != l.state.IsStale() {
		return
	}
	if request.BaseStale {
		l.fetchLostRows(from, request)
		return
	}
	lost := l.state.LostBatches()
	if len(lost) > 0 && lost[0].Sequence <= request.DiscardUpTo {
		l.appendRecords().AddDiscardLost(request.DiscardUpTo)
	}
	l.mergedLost.recordRequest(request)
	result := &wire.FetchLostResult{Shard: request.Shard, RequestId: request.RequestId}
	const maxResultBytes = 256 << 10
	byteCount := 0
	for _, batch := range lost {
		if batch.Sequence <= request.AfterSequence || byteCount >= maxResultBytes {
			continue
		}
		byteCount += batch.SizeVT()
		if batch.Sequence <= l.mergedLost.sequence || len(request.MergedDigests) > 0 && slices.Contains(request.MergedDigests, batch.ComputeDigest()) {
			batch = &wire.LostBatch{Sequence: batch.Sequence, Batch: &wire.ChangeBatch{}}
		} else if batch.Origin != nil {
			// An empty result would tell the collector that nothing is left.
			if batch = l.resolveDivergedBatch(batch); batch == nil && len(result.Lost) == 0 {
				return
			} else if batch == nil {
				break
			}
		}
		result.Lost = append(result.Lost, batch)
	}
	l.env.Send(from, result)
}
