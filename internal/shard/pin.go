package shard

import (
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// pinServer answers the requests that pin a replica's snapshots, or read them.
type pinServer struct {
	*localShard
	pins      *pinStore
	snapshots *snapshotSet
	applied   *appliedQueue
	responder *responder
}

// awaitPinnedState calls resume once the replica holds the state of timeline at timestamp, or has applied it.
func (s *pinServer) awaitPinnedState(from kv.NodeID, request wire.Message, timestamp, timeline uint64, resume func()) {
	switch {
	case s.snapshots.findSnapshot(timestamp, timeline) != nil:
		resume()
	case !s.isOnTimeline(timeline):
		s.responder.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
	default:
		s.applied.addWaiter(appliedWaiter{
			timestamp: kv.Timestamp(timestamp), resume: resume, onStall: func() { s.responder.reject(from, request, wire.Failure_FAILURE_EXPIRED) },
		})
	}
}

// receivePin updates the worker's table at once, so that a replica that lags keeps the state when it gets there.
// A release has no answer.
func (s *pinServer) receivePin(from kv.NodeID, request *wire.Pin) {
	failure := s.updatePinTable(request)
	s.pins.save()
	switch {
	case failure != wire.Failure_FAILURE_NONE:
		s.responder.reject(from, request, failure)
	case request.TtlMs > 0:
		s.awaitPinnedState(from, request, request.Timestamp, request.Timeline, func() {
			if s.snapshots.findSnapshot(request.Timestamp, request.Timeline) == nil {
				s.responder.reject(from, request, wire.Failure_FAILURE_EXPIRED)
				return
			}
			s.env.Send(from, &wire.ReadResult{Shard: request.Shard, RequestId: request.RequestId})
		})
	}
}

func (s *pinServer) updatePinTable(request *wire.Pin) wire.Failure {
	switch {
	case request.TtlMs == 0 || s.pins.find(request.PinId, request.Timestamp) != nil:
		s.pins.renew(request.PinId, request.Timestamp, request.TtlMs, s.env.Now())
		return wire.Failure_FAILURE_NONE
	case request.IsRenewal:
		return wire.Failure_FAILURE_EXPIRED
	case !s.isOnTimeline(request.Timeline):
		return wire.Failure_FAILURE_WRONG_MODE
	case kv.Timestamp(request.Timestamp) < s.store.CheckpointTimestamp() && s.snapshots.findSnapshot(request.Timestamp, request.Timeline) == nil:
		return wire.Failure_FAILURE_EXPIRED
	}
	record := &wire.PinRecord{
		Id: request.PinId, Timestamp: request.Timestamp, Timeline: request.Timeline, TtlMs: request.TtlMs, CreationWallTime: s.env.WallTime().UnixNano(),
		// The request's strings refer to the frame that it arrived in.
		Holder: &wire.PinHolder{
			Name: strings.Clone(request.Holder.GetName()), Label: strings.Clone(request.Holder.GetLabel()), IsAdministrator: request.Holder.GetIsAdministrator(),
		},
	}
	if s.pins.hasReachedShare(request.Holder) || !s.pins.add(record, s.env.Now()) {
		return wire.Failure_FAILURE_OVERLOADED
	}
	s.pins.find(record.Id, record.Timestamp).receivedAt = s.env.Now()
	return wire.Failure_FAILURE_NONE
}

func (s *pinServer) readPinned(rd *read) {
	request := rd.request
	s.awaitPinnedState(rd.from, request, request.Timestamp, request.Timeline, func() {
		rd.markSlow()
		rd.server.scans.startPinnedRead(rd, s.snapshots)
	})
}

// readSnapshot performs the whole read on snapshot. It blocks.
func (rd *read) readSnapshot(snapshot *storage.Snapshot) error {
	if rd.request.Range != nil {
		return rd.runScan(snapshot.NewScan(toRange(rd.request.Range), int(rd.request.RowLimit), rd.admitRow))
	}
	for _, key := range rd.request.Keys {
		row, found, err := snapshot.Get(key)
		rd.recordRowSize(len(row.Value))
		if rd.addValue(row, found); err != nil || rd.isFull() {
			return err
		}
	}
	return nil
}

// ListPins returns the worker's pins. The records are immutable.
func (w *Worker) ListPins() []*wire.PinRecord { return w.pins.listRecords() }

// ReleasePins removes the pins that have one of ids, and returns them.
func (w *Worker) ReleasePins(ids []uint64) []*wire.PinRecord {
	released := slices.DeleteFunc(w.pins.listRecords(), func(record *wire.PinRecord) bool { return !slices.Contains(ids, record.Id) })
	w.pins.endPins(func(p *pin) bool { return slices.Contains(released, p.PinRecord) })
	w.pins.save()
	return released
}

// maintainPins removes the pins that have ended, and frees their snapshots.
func (w *Worker) maintainPins() {
	w.pins.expirePins()
	w.pins.endPins(func(p *pin) bool { return p.isSuperseded(w.site.Timelines) })
	w.pins.save()
	for _, r := range w.replicas.running {
		r.exports.expireRefillPin()
		r.snapshots.syncPins()
		r.checkpoints.collectUnpinned()
	}
	w.replicas.tickRetiredReplicas()
	w.publishHeldSnapshots(true)
}
