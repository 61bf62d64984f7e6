package shard

import (
	"math"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// snapshotSet holds a replica's snapshots for the pins of its worker.
type snapshotSet struct {
	*localShard
	table *pinTable
	held  []heldSnapshot
	// isRetired keeps the snapshots readable although the replica is closed.
	isRetired bool
}

// heldSnapshot is a replica's state for one of its worker's pins.
type heldSnapshot struct {
	pin      *pin
	snapshot *storage.PinnedSnapshot
}

// syncPins makes the replica hold a snapshot for each pin that it can serve, and for no other.
func (s *snapshotSet) syncPins() {
	for _, p := range s.table.pins {
		if slices.ContainsFunc(s.held, func(held heldSnapshot) bool { return held.pin == p }) {
			continue
		}
		if snapshot := s.pinSnapshot(p); snapshot != nil {
			s.held = append(s.held, heldSnapshot{p, snapshot})
		}
	}
	s.held = slices.DeleteFunc(s.held, func(held heldSnapshot) bool {
		if held.pin.isRemoved {
			held.snapshot.Close()
		}
		return held.pin.isRemoved
	})
}

// restoreFromBacklog is syncPins for a replica that is about to close, and cannot wait for the cut. After a restart, a standby's replayed batches
// are in its backlog until it learns the cut. A readable snapshot is at or below the cut, so they may be applied up to its timestamp.
func (s *snapshotSet) restoreFromBacklog() {
	isUnapplied := func(p *pin) bool {
		return p.receivedAt == 0 && s.state.Mode().Role.IsStandby() && s.isOnTimeline(p.Timeline) && kv.Timestamp(p.Timestamp) > s.state.Applied()
	}
	if slices.ContainsFunc(s.table.pins, isUnapplied) {
		s.raft.ApplySoleVoterEntries()
	}
	for _, p := range s.table.pins {
		if at := kv.Timestamp(p.Timestamp); isUnapplied(p) && at <= min(s.state.ResolvedTimestamp(), s.getComparedEnd()) {
			if err := s.state.ApplyUpTo(at, math.MaxInt); err != nil {
				s.jobs.fail(err)
			}
		}
	}
	s.syncPins()
}

// pinSnapshot returns nil if the replica has not reached the state of p, or no longer has it.
func (s *snapshotSet) pinSnapshot(p *pin) *storage.PinnedSnapshot {
	if snapshot := s.store.FindPin(p.name); snapshot != nil {
		return snapshot
	}
	if snapshot := s.findHeldSnapshot(p.Timestamp, p.Timeline); snapshot != nil {
		return snapshot.Share()
	}
	at := kv.Timestamp(p.Timestamp)
	if s.isClosed || p.Timeline != s.state.Mode().Timeline || !s.hasCommitsUpTo(at) {
		return nil
	}
	return s.store.Pin(at, p.name)
}

// hasCommitsUpTo is also true for a replica that has restarted between its refill record and the installation, which stores its snapshots.
func (s *snapshotSet) hasCommitsUpTo(timestamp kv.Timestamp) bool {
	if !s.state.IsStale() {
		return timestamp <= s.state.Applied()
	}
	if s.site.GetMode() == nil {
		return false
	}
	hasCommits, err := s.state.ApplyReplacedLog(timestamp, s.getUnloggedEnd())
	if err != nil {
		s.jobs.fail(err)
	}
	return hasCommits
}

func (s *snapshotSet) findHeldSnapshot(timestamp, timeline uint64) *storage.PinnedSnapshot {
	for _, held := range s.held {
		if held.pin.Timestamp == timestamp && held.pin.Timeline == timeline {
			return held.snapshot
		}
	}
	return nil
}

// findSnapshot returns the state of timeline at timestamp, or nil unless that is pinned here.
func (s *snapshotSet) findSnapshot(timestamp, timeline uint64) *storage.PinnedSnapshot {
	s.syncPins()
	return s.findHeldSnapshot(timestamp, timeline)
}

// startJob runs job on the pinned state of timeline at timestamp, and then done. It
// returns why it cannot, or FAILURE_NONE.
func (s *snapshotSet) startJob(timestamp, timeline uint64, job func(*storage.Snapshot) error, done func()) wire.Failure {
	if s.isClosed && !s.isRetired {
		return wire.Failure_FAILURE_NOT_LEADER
	}
	pinned := s.findSnapshot(timestamp, timeline)
	switch {
	case pinned == nil:
		return wire.Failure_FAILURE_EXPIRED
	case s.jobs.count >= maxJobCount:
		return wire.Failure_FAILURE_OVERLOADED
	}
	snapshot := pinned.OpenSnapshot()
	s.jobs.run(func() error {
		defer snapshot.Close()
		return job(snapshot)
	}, done)
	return wire.Failure_FAILURE_NONE
}
