package shard

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// A replica that moves to another node while it holds pinned snapshots is retired: it leaves
// its Raft group and deletes its log, but serves those snapshots until the last is released.
// Its shard counts as changing meanwhile.

// retire replaces the deletion of a replica that the placement has dropped.
func (r *replica) retire() {
	w := r.worker
	w.retired, w.pins.isChanged = append(w.retired, r), true
	w.savePins()
	r.hasRetiredLog = true
	r.stop(func() {
		r.closeExports()
		r.store.SetRowCacheBytes(0)
		r.store.Rollback(slices.Max(append(r.store.ListPendingPins(kv.MaxTimestamp), r.store.CheckpointTimestamp())))
		w.host.DeleteReplica(r.shard, func() { r.hasRetiredLog = false })
	})
}

// restoreRetiredReplica opens the base of shard, unless another worker or a restored replica has it. It blocks.
func (w *Worker) restoreRetiredReplica(shard kv.ShardID) error {
	if !w.isResponsibleFor(shard) || w.byShard[shard] != nil || w.changing[shard] {
		return nil
	}
	r, _, err := w.loadReplica(shard)
	if err != nil {
		return err
	}
	r.isClosed, r.diffSource = true, rowdiff.NewSource(w.env, r.runInfallibleJob, &w.scratch)
	w.retired, w.changing[shard] = append(w.retired, r), true
	return nil
}

// tickRetiredReplicas moves the snapshots that still need the delta to disk, and closes the replicas without any.
func (w *Worker) tickRetiredReplicas() {
	for _, r := range w.retired {
		r.syncPins()
		switch {
		case r.hasRetiredLog || r.jobCount > 0 || len(w.site.Shards) == 0:
		case len(r.snapshots) == 0 || w.isPlacedHere(r.shard):
			r.closeRetired()
		default:
			limit, _ := r.state.AdvanceCheckpointLimit(r.getCheckpointLimit(), w.env.Now())
			if timestamp, found := r.findPinnedCheckpoint(limit); found {
				r.startCheckpoint(timestamp)
			}
			r.collectUnpinned()
		}
	}
}

// closeRetired keeps the base, and so the snapshots, if the shard has returned to this node.
func (r *replica) closeRetired() {
	w := r.worker
	w.retired = slices.DeleteFunc(slices.Clone(w.retired), func(other *replica) bool { return other == r })
	keepsBase := w.isPlacedHere(r.shard)
	r.runJob(func() error {
		if keepsBase {
			return r.store.Close()
		}
		return errors.Join(r.store.Close(), w.engine.DestroyBase(r.shard))
	}, func() {
		w.pins.isChanged = true
		w.finishChange(r.shard)
	})
}

// receiveWithoutReplica handles a request for a pinned snapshot of a shard that has no running
// replica here. It returns false for any other message, and if this node lacks the snapshot.
func (w *Worker) receiveWithoutReplica(from kv.NodeID, message wire.Message) bool {
	var timestamp, timeline uint64
	if request, isRead := message.(*wire.Read); isRead && request.Pinned {
		timestamp, timeline = request.Timestamp, request.Timeline
	} else if request, isPin := message.(*wire.Pin); isPin && request.IsRenewal {
		timestamp, timeline = request.Timestamp, request.Timeline
	}
	shard := wire.GetShard(message)
	if timestamp == 0 || !w.changing[shard] || !w.pins.hasTimestamp(timestamp) {
		return false
	}
	for _, r := range w.retired {
		if r.shard == shard {
			return r.findPinnedSnapshot(timestamp, timeline) != nil && r.receive(from, message)
		}
	}
	// The replica is being reopened, and the gateway repeats the request.
	return true
}

// listStoppedRetired returns the retired replicas that are not among those that are closing.
func (w *Worker) listStoppedRetired() []*replica {
	return slices.DeleteFunc(slices.Clone(w.retired), func(r *replica) bool { return slices.Contains(w.closing, r) })
}
