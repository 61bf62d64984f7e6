package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// A replica that moves to another node while it holds pinned snapshots is retired: it leaves
// its Raft group, stores those snapshots in its base, deletes its log, and serves them until the last is released.
// Its shard counts as changing meanwhile.

// retireReplica replaces the deletion of a replica that the placement has dropped.
func (s *replicaSet) retireReplica(r *replica) {
	s.retired, s.pins.isChanged = append(s.retired, r), true
	s.pins.save()
	r.hasRetiredLog, r.snapshots.isRetired = true, true
	s.stopReplica(r, func() {
		r.exports.close()
		r.store.SetRowCacheBytes(0)
		// Until this job has finished, only the log can restore the snapshots that no checkpoint has reached.
		r.jobs.run(r.store.MovePinsToBase, func() {
			r.store.Rollback(r.store.CheckpointTimestamp())
			s.host.DeleteReplica(r.shard, func() { r.hasRetiredLog = false })
		})
	})
}

// restorePins reads the stored pins, and opens the retired replicas. It blocks.
func (s *replicaSet) restorePins() error {
	retiredShards, err := s.pins.restore(s.config.WorkerCount)
	if err != nil {
		return err
	}
	for _, shard := range retiredShards {
		if err := s.restoreRetiredReplica(kv.ShardID(shard)); err != nil {
			return fmt.Errorf("open the pinned snapshots of shard %d: %w", shard, err)
		}
	}
	return nil
}

// restoreRetiredReplica opens the base of shard, unless another worker or a restored replica has it. It blocks.
func (s *replicaSet) restoreRetiredReplica(shard kv.ShardID) error {
	if !s.isResponsibleFor(shard) || s.byShard[shard] != nil || s.changing[shard] {
		return nil
	}
	r, _, err := s.loadReplica(shard)
	if err != nil {
		return err
	}
	r.isClosed, r.snapshots.isRetired = true, true
	r.exports.source = rowdiff.NewSource(s.env, r.jobs.runInfallible, &s.scratch)
	s.retired, s.changing[shard] = append(s.retired, r), true
	return nil
}

// tickRetiredReplicas frees the disk space that no snapshot needs, and closes the replicas without any.
func (s *replicaSet) tickRetiredReplicas() {
	for _, r := range s.retired {
		if r.hasRetiredLog {
			continue
		}
		r.snapshots.syncPins()
		switch {
		case r.jobs.count > 0 || len(s.site.Shards) == 0:
		case len(r.snapshots.held) == 0 || s.site.isPlacedHere(r.shard):
			s.closeRetired(r)
		default:
			r.maybeShrinkArchive()
			r.checkpoints.collectUnpinned()
		}
	}
}

// closeRetired keeps the base, and so the snapshots, if the shard has returned to this node.
func (s *replicaSet) closeRetired(r *replica) {
	s.retired = slices.DeleteFunc(slices.Clone(s.retired), func(other *replica) bool { return other == r })
	r.snapshots.isRetired = false
	keepsBase := s.site.isPlacedHere(r.shard)
	r.jobs.run(func() error {
		if keepsBase {
			return r.store.Close()
		}
		return errors.Join(r.store.Close(), s.engine.DestroyBase(r.shard))
	}, func() {
		s.pins.isChanged = true
		s.finishChange(r.shard)
	})
}

// receiveForRetired handles a request for a pinned snapshot of a shard that has no running
// replica here. It returns false for any other message, and if this node lacks the snapshot.
func (s *replicaSet) receiveForRetired(from kv.NodeID, message wire.Message) bool {
	var timestamp, timeline uint64
	if request, isRead := message.(*wire.Read); isRead && request.Pinned {
		timestamp, timeline = request.Timestamp, request.Timeline
	} else if request, isPin := message.(*wire.Pin); isPin && request.IsRenewal {
		timestamp, timeline = request.Timestamp, request.Timeline
	}
	shard := wire.GetShard(message)
	if timestamp == 0 || !s.changing[shard] || !s.pins.hasTimestamp(timestamp) {
		return false
	}
	for _, r := range s.retired {
		switch {
		case r.shard != shard:
		case r.hasRetiredLog:
			// A job may be using the store, and the gateway repeats the request.
			return r.snapshots.findHeldSnapshot(timestamp, timeline) != nil
		default:
			return r.snapshots.findSnapshot(timestamp, timeline) != nil && r.receive(from, message)
		}
	}
	// The replica is being reopened, and the gateway repeats the request.
	return true
}

// listStoppedRetired returns the retired replicas that are not among those that are closing.
func (s *replicaSet) listStoppedRetired() []*replica {
	return slices.DeleteFunc(slices.Clone(s.retired), func(r *replica) bool { return slices.Contains(s.closing, r) })
}

func (s *replicaSet) listRetiredShards() (shards []uint32) {
	for _, r := range s.retired {
		shards = append(shards, uint32(r.shard))
	}
	return shards
}
