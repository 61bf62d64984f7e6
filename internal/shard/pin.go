package shard

import (
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// heldSnapshot is a replica's state for one of its worker's pins.
type heldSnapshot struct {
	pin      *pin
	snapshot *storage.PinnedSnapshot
}

// maintainPins removes the pins that have ended, and frees their snapshots.
func (w *Worker) maintainPins() {
	w.pins.removeExpired(w.env.Now())
	w.pins.removeFunc(func(p *pin) bool { return p.isRolledBack(w.site.Timelines) })
	w.savePins()
	for _, r := range w.replicas {
		r.expireRefillPin()
		r.syncPins()
		r.collectUnpinned()
	}
	w.tickRetiredReplicas()
}

// releasePinsForSpace releases this worker's copies of all snapshots, because their files keep writes refused.
func (w *Worker) releasePinsForSpace() {
	if count := len(w.pins.pins); count > 0 {
		w.env.Logger().Warn("releasing pinned snapshots because disk space is low", "count", count)
		w.pins.removeFunc(func(*pin) bool { return true })
	}
}

// syncPins makes the replica hold a snapshot for each pin that it can serve, and for no other.
func (r *replica) syncPins() {
	for _, p := range r.worker.pins.pins {
		if slices.ContainsFunc(r.snapshots, func(held heldSnapshot) bool { return held.pin == p }) {
			continue
		}
		if snapshot := r.pinSnapshot(p); snapshot != nil {
			r.snapshots = append(r.snapshots, heldSnapshot{p, snapshot})
		}
	}
	r.snapshots = slices.DeleteFunc(r.snapshots, func(held heldSnapshot) bool {
		if held.pin.isRemoved {
			held.snapshot.Close()
		}
		return held.pin.isRemoved
	})
}

// pinSnapshot returns nil if the replica has not reached the state of p, or no longer has it.
func (r *replica) pinSnapshot(p *pin) *storage.PinnedSnapshot {
	if snapshot := r.store.FindPin(p.name); snapshot != nil {
		return snapshot
	}
	if snapshot := r.findHeldSnapshot(p.Timestamp, p.Timeline); snapshot != nil {
		return snapshot.Share()
	}
	at := kv.Timestamp(p.Timestamp)
	if r.isClosed || r.state.IsStale() || at > r.state.Applied() || !p.isValidOn(r.state.Mode().Timeline, r.worker.site.Timelines) {
		return nil
	}
	return r.store.Pin(at, p.name)
}

func (r *replica) findHeldSnapshot(timestamp, timeline uint64) *storage.PinnedSnapshot {
	for _, held := range r.snapshots {
		if held.pin.Timestamp == timestamp && held.pin.isValidOn(timeline, r.worker.site.Timelines) {
			return held.snapshot
		}
	}
	return nil
}

// findPinnedSnapshot returns the state of timeline at timestamp, or nil unless that is pinned here.
func (r *replica) findPinnedSnapshot(timestamp, timeline uint64) *storage.PinnedSnapshot {
	r.syncPins()
	return r.findHeldSnapshot(timestamp, timeline)
}

// collectUnpinned frees the disk space of the snapshots that nothing holds.
func (r *replica) collectUnpinned() {
	if r.checkpoints.isRunning {
		return
	}
	if job := r.store.CollectUnpinned(); job != nil {
		r.checkpoints.isRunning = true
		r.runJob(job, func() { r.checkpoints.isRunning = false })
	}
}

// awaitPinnedState calls resume once the replica holds the state of timeline at timestamp, or has applied it.
func (r *replica) awaitPinnedState(from kv.NodeID, request wire.Message, timestamp, timeline uint64, resume func()) {
	switch {
	case r.findPinnedSnapshot(timestamp, timeline) != nil:
		resume()
	case !r.isOnTimeline(timeline):
		r.worker.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
	default:
		r.addAppliedWaiter(appliedWaiter{
			timestamp: kv.Timestamp(timestamp), resume: resume, onStall: func() { r.worker.reject(from, request, wire.Failure_FAILURE_EXPIRED) },
		})
	}
}

// receivePin updates the worker's table at once, so that a replica that lags keeps the state when it gets there.
// A release has no answer.
func (r *replica) receivePin(from kv.NodeID, request *wire.Pin) {
	w := r.worker
	failure := r.updatePinTable(request)
	w.savePins()
	switch {
	case failure != wire.Failure_FAILURE_NONE:
		w.reject(from, request, failure)
	case request.TtlMs > 0:
		r.awaitPinnedState(from, request, request.Timestamp, request.Timeline, func() {
			if r.findPinnedSnapshot(request.Timestamp, request.Timeline) == nil {
				w.reject(from, request, wire.Failure_FAILURE_EXPIRED)
				return
			}
			w.env.Send(from, &wire.ReadResult{Shard: request.Shard, RequestId: request.RequestId})
		})
	}
}

func (r *replica) updatePinTable(request *wire.Pin) wire.Failure {
	w := r.worker
	switch {
	case request.TtlMs == 0 || w.pins.find(request.PinId, request.Timestamp) != nil:
		w.pins.renew(request.PinId, request.Timestamp, request.TtlMs, w.env.Now())
		return wire.Failure_FAILURE_NONE
	case request.IsRenewal:
		return wire.Failure_FAILURE_EXPIRED
	case !r.isOnTimeline(request.Timeline):
		return wire.Failure_FAILURE_WRONG_MODE
	case kv.Timestamp(request.Timestamp) < r.store.CheckpointTimestamp() && r.findPinnedSnapshot(request.Timestamp, request.Timeline) == nil:
		return wire.Failure_FAILURE_EXPIRED
	}
	record := &wire.PinRecord{
		Id: request.PinId, Timestamp: request.Timestamp, Timeline: request.Timeline, TtlMs: request.TtlMs, CreationWallTime: w.env.WallTime().UnixNano(),
		// The request's strings refer to the frame that it arrived in.
		Holder: &wire.PinHolder{
			Name: strings.Clone(request.Holder.GetName()), Label: strings.Clone(request.Holder.GetLabel()), IsAdministrator: request.Holder.GetIsAdministrator(),
		},
	}
	if !w.pins.add(record, w.env.Now()) {
		return wire.Failure_FAILURE_OVERLOADED
	}
	return wire.Failure_FAILURE_NONE
}

// startPinJob runs job on the pinned state of timeline at timestamp, and then done. It
// returns why it cannot, or FAILURE_NONE.
func (r *replica) startPinJob(timestamp, timeline uint64, job func(*storage.Snapshot) error, done func()) wire.Failure {
	if r.isClosed && !slices.Contains(r.worker.retired, r) {
		return wire.Failure_FAILURE_NOT_LEADER
	}
	pinned := r.findPinnedSnapshot(timestamp, timeline)
	switch {
	case pinned == nil:
		return wire.Failure_FAILURE_EXPIRED
	case r.jobCount >= maxJobCount:
		return wire.Failure_FAILURE_OVERLOADED
	}
	snapshot := pinned.OpenSnapshot()
	r.runJob(func() error {
		defer snapshot.Close()
		return job(snapshot)
	}, done)
	return wire.Failure_FAILURE_NONE
}

func (r *replica) readPinned(from kv.NodeID, request *wire.Read) {
	rd := r.newRead(from, request, nil)
	r.awaitPinnedState(from, request, request.Timestamp, request.Timeline, func() {
		rd.markSlow()
		if failure := r.startPinJob(request.Timestamp, request.Timeline, rd.readSnapshot, rd.finish); failure != wire.Failure_FAILURE_NONE {
			rd.fail(failure)
		}
	})
}

// readSnapshot performs the whole read on snapshot. It blocks.
func (rd *read) readSnapshot(snapshot *storage.Snapshot) error {
	if rd.request.Range != nil {
		return rd.setRows(snapshot.Scan(toRange(rd.request.Range), int(rd.request.RowLimit), rd.admitRow))
	}
	for _, key := range rd.request.Keys {
		row, found, err := snapshot.Get(key)
		if rd.addValue(row, found); err != nil || rd.isFull() {
			return err
		}
	}
	return nil
}
