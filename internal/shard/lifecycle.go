package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/shard/changehistory"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// loadReplica reads a shard's base. It blocks, and may run outside the loop.
func (w *Worker) loadReplica(shard kv.ShardID) (*replica, *wire.LogPosition, error) {
	base, err := w.engine.OpenBase(shard)
	if err != nil {
		return nil, nil, err
	}
	store, metadata, err := storage.Open(base, storage.Options{})
	if err != nil {
		return nil, nil, errors.Join(err, base.Close())
	}
	state, position, err := shardstate.Open(store, metadata, &w.scratch)
	if err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	return &replica{worker: w, shard: shard, store: store, state: state}, position, nil
}

// attachReplica starts the Raft replica of r, whose base is at position.
func (w *Worker) attachReplica(r *replica, position *wire.LogPosition) (err error) {
	if r.raft, err = w.host.OpenReplica(r.shard, position, r); err != nil {
		return errors.Join(err, r.store.Close())
	}
	r.checkpoints.replayIndex = position.GetIndex()
	r.changes = changehistory.NewSource(w.env, r.state, r.runInfallibleJob)
	r.diffSource = rowdiff.NewSource(w.env, r.runInfallibleJob, &w.scratch)
	w.replicas = append(w.replicas, r)
	w.byShard[r.shard] = r
	r.followSiteState()
	return nil
}

// unusableLog is the log of a replica that could not be restored.
type unusableLog struct {
	shard kv.ShardID
	err   multiraft.UnusableLogError
}

// restoreReplica opens a replica at startup. If its log is damaged or does not
// continue its base, it leaves the replica to dropUnusableLogs.
func (w *Worker) restoreReplica(shard kv.ShardID) error {
	r, position, err := w.loadReplica(shard)
	if err != nil {
		return err
	}
	err = w.attachReplica(r, position)
	unusable, isUnusable := errors.AsType[multiraft.UnusableLogError](err)
	if !isUnusable {
		return err
	}
	w.changing[shard], w.unusableLogs = true, append(w.unusableLogs, unusableLog{shard, unusable})
	return nil
}

// dropUnusableLogs lets the replicas rejoin under new IDs. It needs the site's
// state: the only copy of a primary's shard is kept, but a standby can refill its own.
func (w *Worker) dropUnusableLogs() {
	for _, log := range w.unusableLogs {
		isOnlyCopy := log.err.IsSoleVoter || slices.Equal(w.site.Shards[log.shard].Nodes, []uint32{uint32(w.config.Node)})
		if isOnlyCopy && !w.site.Mode.Role.IsStandby() {
			w.env.Fail(fmt.Errorf("open shard %d, which has no other replica: %w", log.shard, log.err))
		}
		w.env.Logger().Error("the shard's log is unusable; it will be repaired from another copy", "shard", log.shard, "error", log.err)
		w.host.DeleteReplica(log.shard, func() { w.finishChange(log.shard) })
	}
	w.unusableLogs = nil
}

// updateInitialHold keeps a shard from starting empty after `init` has run again on all
// of its nodes. A standby's may: it is then below the cut, and is refilled.
func (w *Worker) updateInitialHold() {
	w.host.HoldInitialReplicas(!w.isStateConfirmed || w.site.HasStartedShards && w.site.Mode.Role.IsPrimary())
}

// followPlacement creates the replicas that the placement puts on this node. An
// existing base is reused: it holds only committed data.
func (w *Worker) followPlacement() {
	for index := range w.site.Shards {
		shard := kv.ShardID(index)
		if w.isResponsibleFor(shard) && w.isPlacedHere(shard) && w.byShard[shard] == nil && !w.changing[shard] {
			w.changing[shard] = true
			w.host.CreateReplica(shard, func() { w.openInBackground(shard) })
		}
	}
}

func (w *Worker) isPlacedHere(shard kv.ShardID) bool {
	return int(shard) < len(w.site.Shards) && slices.Contains(w.site.Shards[shard].Nodes, uint32(w.config.Node))
}

// openInBackground opens a shard that is marked as changing.
func (w *Worker) openInBackground(shard kv.ShardID) {
	var r *replica
	var position *wire.LogPosition
	var err error
	w.env.Go(func() { r, position, err = w.loadReplica(shard) }, func() {
		if err == nil {
			err = w.attachReplica(r, position)
		}
		if err != nil {
			w.env.Fail(fmt.Errorf("open shard %d: %w", shard, err))
		}
		w.finishChange(shard)
	})
}

func (w *Worker) finishChange(shard kv.ShardID) {
	delete(w.changing, shard)
	w.followPlacement()
}

// close stops the replica, runs lastJob and closes the store in the background, and then calls done.
func (r *replica) close(lastJob func() error, done func()) {
	r.stop(func() {
		r.closeExports()
		r.runJob(func() error { return errors.Join(lastJob(), r.store.Close()) }, done)
	})
}

// stop takes the replica out of its worker, and calls done when its jobs and log writes have finished.
func (r *replica) stop(done func()) {
	w := r.worker
	r.startScans()
	r.catchUp.stopFetcher()
	w.host.CloseReplica(r.raft)
	delete(w.byShard, r.shard)
	w.replicas = slices.DeleteFunc(slices.Clone(w.replicas), func(other *replica) bool { return other == r })
	w.changing[r.shard], w.closing, r.isClosed = true, append(w.closing, r), true
	w.host.WaitForWrites(func() {
		r.afterClosing = func() {
			w.closing = slices.DeleteFunc(w.closing, func(other *replica) bool { return other == r })
			done()
		}
		r.maybeFinishClosing()
	})
}

func (r *replica) maybeFinishClosing() {
	if finish := r.afterClosing; finish != nil && r.jobCount == 0 {
		r.afterClosing = nil
		finish()
	}
}

func (r *replica) closeExports() {
	r.refillPin.release()
	r.diffSource.Close()
}

// deleteRemovedReplicas deletes the log first. A base that a crash leaves behind is harmless.
func (w *Worker) deleteRemovedReplicas() {
	for _, r := range w.replicas {
		if !r.raft.IsRemoved() || r.catchUp != nil {
			continue
		}
		if len(r.snapshots) > 0 && !w.isPlacedHere(r.shard) {
			r.retire()
			continue
		}
		w.env.Logger().Info("deleting a replica that has moved to another node", "shard", r.shard)
		r.close(func() error { return nil }, func() {
			w.host.DeleteReplica(r.shard, func() {
				r.runJob(func() error { return w.engine.DestroyBase(r.shard) }, func() { w.finishChange(r.shard) })
			})
		})
	}
}

// recoverLostQuorums recovers the groups that have lost their majority for good. A
// standby does so by itself, and then refills the shard from the primary.
func (w *Worker) recoverLostQuorums() {
	isStandby := w.site.GetMode().GetRole().IsStandby()
	for _, r := range w.replicas {
		if r.catchUp != nil && !r.isInstallingRefill() || !r.raft.ShouldRecoverQuorum(isStandby) {
			continue
		}
		if r.catchUp != nil {
			// The refill's record cannot commit without a majority.
			r.cancelCatchUp(errRefillAbandoned)
			continue
		}
		var entry shardstate.EntryBuilder
		if isStandby {
			// The base stays stale, and so serves nothing, should the site have been promoted meanwhile.
			entry.AddRefill(0)
			entry.AddMode(w.site.GetModeAfter(r.state.Mode().Timeline))
		} else {
			recovered := r.newIncarnation()
			recovered.FollowsRecovery = true
			entry.AddIncarnation(recovered, nil)
		}
		firstEntry := entry.Finish(&w.scratch)
		w.env.Logger().Warn("re-forming a shard that has lost its majority", "shard", r.shard)
		r.close(func() error { return nil }, func() {
			w.host.RecoverQuorum(r.raft, firstEntry, func() { w.openInBackground(r.shard) })
		})
	}
}
