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

// replicaSet creates, opens, closes and deletes the replicas of a worker.
type replicaSet struct {
	*resources
	engine storage.Engine
	host   *multiraft.Host

	// running is replaced by a copy when a replica leaves it, so a loop over it may close replicas.
	running []*replica
	byShard map[kv.ShardID]*replica
	// These cache the results of listLeaders and listStandbyReplicas.
	leaders, standbyReplicas []*replica
	// changing has the shards whose replica is being created, reopened or deleted.
	// closing has those of their replicas that still wait for background jobs.
	changing map[kv.ShardID]bool
	closing  []*replica
	// retired has the replicas that have moved away, and remain for their pinned snapshots.
	retired []*replica
	// diverged has the stopped replicas whose commits are being exported.
	diverged []*replica
	// unusableLogs is empty once the site's state is known.
	unusableLogs []unusableLog
}

func newReplicaSet(shared *resources, engine storage.Engine, host *multiraft.Host) *replicaSet {
	s := &replicaSet{resources: shared, engine: engine, host: host, byShard: map[kv.ShardID]*replica{}, changing: map[kv.ShardID]bool{}}
	shared.pins.listRetiredShards = s.listRetiredShards
	return s
}

func (s *replicaSet) setRunning(replicas []*replica) {
	s.running, s.budgets.replicaCount, s.areLeadersOutdated = replicas, len(replicas), true
}

// listLeaders returns the running replicas that lead. A later call does not modify the result.
func (s *replicaSet) listLeaders() []*replica {
	s.updateLists()
	return s.leaders
}

// listStandbyReplicas is listLeaders for the replicas whose applied role is that of a standby.
func (s *replicaSet) listStandbyReplicas() []*replica {
	s.updateLists()
	return s.standbyReplicas
}

func (s *replicaSet) updateLists() {
	if s.areLeadersOutdated {
		s.leaders = slices.DeleteFunc(slices.Clone(s.running), func(r *replica) bool { return r.leader == nil })
		s.standbyReplicas = slices.DeleteFunc(slices.Clone(s.running), func(r *replica) bool { return !r.state.Mode().Role.IsStandby() })
		s.areLeadersOutdated = false
	}
}

// receive passes a request to the replica of its shard, or rejects it.
func (s *replicaSet) receive(from kv.NodeID, message wire.Message) {
	if r := s.byShard[wire.GetShard(message)]; r == nil {
		s.receiveWithoutReplica(from, message)
	} else if s.isUncheckedPrimary(r) && isClientRequest(message) || r.mayAnswerFromLostHistory(message) || !r.receive(from, message) {
		s.responder.reject(from, message, wire.Failure_FAILURE_NOT_LEADER)
	}
}

func (s *replicaSet) receiveWithoutReplica(from kv.NodeID, message wire.Message) {
	// The leader may need a refill before it can take a diverged replica's export, and must not wait for that replica.
	shard := wire.GetShard(message)
	isChanging := s.changing[shard] && !slices.ContainsFunc(s.diverged, func(r *replica) bool { return r.shard == shard })
	switch request := message.(type) {
	case *wire.FetchChanges:
		if isChanging {
			s.env.Send(from, request.NewReply(wire.Changes_UNAVAILABLE))
		} else {
			s.env.Send(from, request.NewReply(wire.Changes_NO_REPLICA))
		}
	case *wire.DiffRequest:
		// A voter that has lost its replica must not be waited for as a source.
		if !isChanging {
			s.env.Send(from, &wire.DiffResponse{Shard: request.Shard, TransferId: request.TransferId, Sequence: request.Sequence, Stale: true})
		}
	default:
		if !s.receiveForRetired(from, message) {
			s.responder.reject(from, message, wire.Failure_FAILURE_NOT_LEADER)
		}
	}
}

// loadReplica reads a shard's base. It blocks, and may run outside the loop.
func (s *replicaSet) loadReplica(shard kv.ShardID) (*replica, *wire.LogPosition, error) {
	base, err := s.engine.OpenBase(shard)
	if err != nil {
		return nil, nil, err
	}
	store, metadata, err := storage.Open(base, storage.Options{})
	if err != nil {
		return nil, nil, errors.Join(err, base.Close())
	}
	state, position, err := shardstate.Open(store, metadata, &s.scratch)
	if err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	r := newReplica(s.resources, shard, store, state)
	if err := r.imports.resumeRefill(); err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	r.imports.reopen = func(install func() error) { s.reopenWithDiff(r, install) }
	return r, position, nil
}

// attachReplica starts the Raft replica of r, whose base is at position.
func (s *replicaSet) attachReplica(r *replica, position *wire.LogPosition) (err error) {
	if r.raft, err = s.host.OpenReplica(r.shard, position, r); err != nil {
		return errors.Join(err, r.store.Close())
	}
	r.raft.Snapshot.MayHoldLastCopy = r.mayExportDiverged
	r.checkpoints.replayIndex = position.GetIndex()
	r.changes = changehistory.NewSource(s.env, r.state, r.jobs.runInfallible)
	r.exports.source = rowdiff.NewSource(s.env, r.jobs.runInfallible, &s.scratch)
	s.setRunning(append(s.running, r))
	s.byShard[r.shard] = r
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
func (s *replicaSet) restoreReplica(shard kv.ShardID) error {
	r, position, err := s.loadReplica(shard)
	if err != nil {
		return err
	}
	if err = s.host.CheckRestoredLog(shard, position); err == nil {
		err = s.attachReplica(r, position)
	} else {
		err = errors.Join(err, r.store.Close())
	}
	unusable, isUnusable := errors.AsType[multiraft.UnusableLogError](err)
	if !isUnusable {
		return err
	}
	s.changing[shard], s.unusableLogs = true, append(s.unusableLogs, unusableLog{shard, unusable})
	return nil
}

// dropUnusableLogs lets the replicas rejoin under new IDs. It needs the site's
// state: the only copy of a primary's shard is kept, but a standby can refill its own.
func (s *replicaSet) dropUnusableLogs() {
	for _, log := range s.unusableLogs {
		// The placement can be as outdated as the log, so it proves that there is no other copy only in a site without other nodes.
		isPlacedOnlyHere := slices.Equal(s.site.Shards[log.shard].Nodes, []uint32{uint32(s.site.self)})
		switch {
		case s.site.Mode.Role.IsStandby():
			s.dropUnusableLog(log, true)
		case isPlacedOnlyHere && len(s.site.ListMembers(true)) <= 1:
			s.dropUnusableLog(log, false)
		case isPlacedOnlyHere || log.err.IsSoleVoter:
			s.env.Logger().Warn("the shard's log is unusable; it is kept until another node leads the shard", "shard", log.shard, "error", log.err)
			s.host.WaitForOtherLeader(log.shard, func(isFound bool) { s.dropUnusableLog(log, isFound) })
		default:
			s.dropUnusableLog(log, true)
		}
	}
	s.unusableLogs = nil
}

// dropUnusableLog stops the node unless hasOtherCopy.
func (s *replicaSet) dropUnusableLog(log unusableLog, hasOtherCopy bool) {
	if !hasOtherCopy {
		s.env.Fail(fmt.Errorf("open shard %d, which has no other replica: %w", log.shard, log.err))
		return
	}
	s.env.Logger().Error("the shard's log is unusable; it will be repaired from another copy", "shard", log.shard, "error", log.err)
	s.host.DeleteReplica(log.shard, func() { s.finishChange(log.shard) })
}

// followPlacement creates the replicas that the placement puts on this node. An
// existing base is reused: it holds only committed data.
func (s *replicaSet) followPlacement() {
	for index := range s.site.Shards {
		shard := kv.ShardID(index)
		if s.isResponsibleFor(shard) && s.site.isPlacedHere(shard) && s.byShard[shard] == nil && !s.changing[shard] {
			s.changing[shard] = true
			s.host.CreateReplica(shard, func() { s.openInBackground(shard) })
		}
	}
}

// openInBackground opens a shard that is marked as changing.
func (s *replicaSet) openInBackground(shard kv.ShardID) {
	var r *replica
	var position *wire.LogPosition
	var err error
	s.env.Go(func() { r, position, err = s.loadReplica(shard) }, func() {
		if err == nil {
			err = s.attachReplica(r, position)
		}
		if err != nil {
			s.env.Fail(fmt.Errorf("open shard %d: %w", shard, err))
		}
		s.finishChange(shard)
	})
}

func (s *replicaSet) finishChange(shard kv.ShardID) {
	delete(s.changing, shard)
	s.followPlacement()
}

// closeReplica stops the replica, runs lastJob and closes the store in the background, and then calls done.
func (s *replicaSet) closeReplica(r *replica, lastJob func() error, done func()) {
	s.stopReplica(r, func() {
		r.exports.close()
		r.jobs.run(func() error { return errors.Join(lastJob(), r.store.Close()) }, done)
	})
}

// stopReplica takes the replica out of the set, and calls done when its jobs and log writes have finished.
func (s *replicaSet) stopReplica(r *replica, done func()) {
	r.reads.scans.startScans()
	r.imports.catchUp.stopFetcher()
	s.host.CloseReplica(r.raft)
	delete(s.byShard, r.shard)
	s.setRunning(slices.DeleteFunc(slices.Clone(s.running), func(other *replica) bool { return other == r }))
	s.changing[r.shard], s.closing, r.isClosed = true, append(s.closing, r), true
	s.host.WaitForWrites(func() {
		r.jobs.waitUntilIdle(func() {
			s.closing = slices.DeleteFunc(s.closing, func(other *replica) bool { return other == r })
			done()
		})
	})
}

// deleteRemovedReplicas deletes the log first. A base that a crash leaves behind is harmless.
func (s *replicaSet) deleteRemovedReplicas() {
	for _, r := range s.running {
		if !r.raft.IsRemoved() || r.imports.catchUp != nil {
			continue
		}
		deleteFiles := func() {
			s.host.DeleteReplica(r.shard, func() {
				r.jobs.run(func() error { return s.engine.DestroyBase(r.shard) }, func() { s.finishChange(r.shard) })
			})
		}
		// The role and the commits of a replica that has just started are still in its log.
		r.raft.ApplyPostponedEntries()
		if r.raft.MayHoldOtherHistory() && r.mayExportDiverged() {
			r.removeHeldPins()
			s.exportBeforeDeletion(r, deleteFiles)
			continue
		}
		r.snapshots.restoreFromBacklog()
		if len(r.snapshots.held) > 0 && !s.site.isPlacedHere(r.shard) {
			s.retireReplica(r)
			continue
		}
		s.env.Logger().Info("deleting a replica that has moved to another node", "shard", r.shard)
		s.closeReplica(r, func() error { return nil }, deleteFiles)
	}
}

// recoverLostQuorums recovers the groups that have lost their majority for good. A
// standby does so by itself, and then refills the shard from the primary. On an operator's
// order it keeps the survivor's rows, which are a prefix of the primary's and may be their last copy.
func (s *replicaSet) recoverLostQuorums(isStateConfirmed bool) {
	for _, r := range s.running {
		// The reopened replica resumes a retained refill.
		hasDiff := r.imports.catchUp != nil && !r.imports.catchUp.hasRetainedRefill()
		mayRecover := !hasDiff || r.imports.catchUp.isInstallingRefill()
		isFounder := r.raft.IsPendingFounder()
		if isFounder || r.raft.IsRemoved() {
			r.imports.replacement = nil
			// The state on a reverted disk can name a founder whose formation has long been running.
			mayRecover = mayRecover && isStateConfirmed && !r.raft.IsRemoved()
		} else {
			mayRecover = s.pollLostQuorum(r, mayRecover)
		}
		switch {
		case !mayRecover:
		case hasDiff:
			// The refill's record cannot commit without a majority.
			r.imports.cancelCatchUp(errRefillAbandoned)
		case isFounder:
			s.recoverQuorum(r, s.site.FindFormation(r.shard).KeepsRows)
		case s.site.recordsFormations():
			r.requestFormation(&wire.Formation{Term: r.raft.GetQuorumRecoveryTerm(), Founder: r.raft.ID(), KeepsRows: s.mayKeepRows(r)})
		default:
			s.recoverQuorum(r, s.mayKeepRows(r))
		}
	}
}

// pollLostQuorum reports whether r is the best survivor of a group without a majority, and has the rows that it needs to re-form it.
// Unless mayRecover, it only continues the wait for those rows.
func (s *replicaSet) pollLostQuorum(r *replica, mayRecover bool) bool {
	isStandby, isReplacing := s.site.GetMode().GetRole().IsStandby(), r.imports.isReplacingRemovedNode()
	// An evacuation gives up a disk only for staged rows. A primary cannot continue from the rows of a superseded formation.
	isEligible := (isReplacing || !r.imports.isEvacuating()) && (isStandby || !r.raft.LacksFormation())
	hasLostQuorum := isEligible && (mayRecover || r.imports.replacement != nil) && r.raft.ShouldRecoverQuorum(isStandby)
	r.imports.setAwaitsReplacementRefill(hasLostQuorum && isReplacing && !r.imports.hasSiteCut())
	return mayRecover && hasLostQuorum && r.imports.replacement == nil
}

// mayKeepRows reports whether the rows of r stay valid when it re-forms a standby's shard.
func (s *replicaSet) mayKeepRows(r *replica) bool {
	mode := r.state.Mode()
	return r.imports.isReplacingRemovedNode() || s.host.IsRecoveryOrdered() && mode.Role.IsStandby() && mode.Timeline == s.site.Mode.Timeline
}

// recoverQuorum reopens r as the only voter of its group. keepsRows applies to a standby.
func (s *replicaSet) recoverQuorum(r *replica, keepsRows bool) {
	var entry shardstate.EntryBuilder
	if s.site.GetMode().GetRole().IsStandby() {
		if !keepsRows {
			// The base stays stale, and so serves nothing, should the site have been promoted meanwhile.
			entry.AddRefill(0)
		}
		entry.AddMode(r.getModeBeforeFence())
	} else {
		r.addRecoveryRecords(&entry)
	}
	firstEntry := entry.Finish(&s.scratch)
	s.env.Logger().Warn("re-forming a shard that has lost its majority", "shard", r.shard)
	s.closeReplica(r, func() error { return nil }, func() {
		s.host.RecoverQuorum(r.raft, firstEntry, func() { s.openInBackground(r.shard) })
	})
}

func (s *replicaSet) isResponsibleFor(shard kv.ShardID) bool {
	return shard != kv.ControlGroup && s.config.GetWorker(shard) == s.config.Actor
}

// closeStores closes the stores. The loop and all jobs must have stopped.
func (s *replicaSet) closeStores() error {
	var errs []error
	for _, r := range slices.Concat(s.running, s.closing, s.listStoppedRetired(), s.listStoppedDiverged()) {
		r.exports.close()
		errs = append(errs, r.store.Close())
	}
	return errors.Join(errs...)
}
