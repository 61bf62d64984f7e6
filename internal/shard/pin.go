package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// maxPinCount bounds the disk space that pinned snapshots retain.
const maxPinCount = 32

// pin is one holder's pinned snapshot of a replica.
type pin struct {
	id       uint64
	snapshot *storage.Snapshot
	expiry   time.Duration
	// jobCount delays closing the snapshot.
	jobCount  int
	isDropped bool
}

func (r *replica) receivePin(from kv.NodeID, request *wire.Pin) {
	at := kv.Timestamp(request.Timestamp)
	if !r.isOnTimeline(request.Timeline) {
		r.worker.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		return
	}
	r.waitUntilApplied(at, func() {
		r.worker.env.Send(from, &wire.ReadResult{Shard: request.Shard, RequestId: request.RequestId, Failure: r.updatePin(request)})
	})
}

func (r *replica) updatePin(request *wire.Pin) wire.Failure {
	at, expiry := kv.Timestamp(request.Timestamp), r.worker.env.Now()+time.Duration(request.TtlMs)*time.Millisecond
	if i := slices.IndexFunc(r.pins, func(p *pin) bool { return p.id == request.PinId && p.snapshot.Timestamp() == at }); i >= 0 {
		r.pins[i].expiry = expiry
		r.expirePins()
		return wire.Failure_FAILURE_NONE
	}
	if request.TtlMs == 0 {
		return wire.Failure_FAILURE_NONE
	}
	if len(r.pins) >= maxPinCount || r.findPin(at) == nil && !r.worker.budgets.canPin() {
		return wire.Failure_FAILURE_OVERLOADED
	}
	snapshot, ok := r.store.Pin(at)
	if !ok {
		return wire.Failure_FAILURE_EXPIRED
	}
	r.pins = append(r.pins, &pin{id: request.PinId, snapshot: snapshot, expiry: expiry})
	return wire.Failure_FAILURE_NONE
}

// findPin returns any pin at timestamp, or nil.
func (r *replica) findPin(timestamp kv.Timestamp) *pin {
	if index := slices.IndexFunc(r.pins, func(p *pin) bool { return p.snapshot.Timestamp() == timestamp }); index >= 0 {
		return r.pins[index]
	}
	return nil
}

// measurePinnedBytes returns the memory that only the pins keep alive.
func (r *replica) measurePinnedBytes() int {
	snapshots := make([]*storage.Snapshot, len(r.pins))
	for index, p := range r.pins {
		snapshots[index] = p.snapshot
	}
	return r.store.MeasureRetainedBytes(snapshots)
}

func (r *replica) expirePins() {
	r.dropPins(func(p *pin) bool { return p.expiry <= r.worker.env.Now() })
}

// closePins drops the pins at or above timestamp.
func (r *replica) closePins(timestamp kv.Timestamp) {
	r.dropPins(func(p *pin) bool { return p.snapshot.Timestamp() >= timestamp })
}

func (r *replica) dropPins(shouldDrop func(*pin) bool) {
	r.pins = slices.DeleteFunc(r.pins, func(p *pin) bool {
		p.isDropped = shouldDrop(p)
		p.maybeClose()
		return p.isDropped
	})
}

func (p *pin) maybeClose() {
	if p.isDropped && p.jobCount == 0 {
		p.snapshot.Close()
	}
}

// startPinJob runs job on a snapshot that is pinned at timestamp, and then done. It
// returns why it cannot, or FAILURE_NONE.
func (r *replica) startPinJob(timestamp kv.Timestamp, job func(*storage.Snapshot) error, done func()) wire.Failure {
	i := slices.IndexFunc(r.pins, func(p *pin) bool { return p.snapshot.Timestamp() == timestamp })
	switch {
	case i < 0 || r.isClosed:
		return wire.Failure_FAILURE_EXPIRED
	case r.jobCount >= maxJobCount:
		return wire.Failure_FAILURE_OVERLOADED
	}
	p := r.pins[i]
	p.jobCount++
	r.runJob(func() error { return job(p.snapshot) }, func() {
		p.jobCount--
		p.maybeClose()
		done()
	})
	return wire.Failure_FAILURE_NONE
}

func (r *replica) readPinned(from kv.NodeID, request *wire.Read) {
	if !r.isOnTimeline(request.Timeline) {
		r.worker.reject(from, request, wire.Failure_FAILURE_WRONG_MODE)
		return
	}
	rd := r.newRead(from, request, nil)
	r.waitUntilApplied(rd.at, func() {
		rd.markSlow()
		if failure := r.startPinJob(rd.at, rd.readSnapshot, rd.finish); failure != wire.Failure_FAILURE_NONE {
			rd.fail(failure)
		}
	})
}

// readSnapshot performs the whole read on snapshot. It blocks.
func (rd *read) readSnapshot(snapshot *storage.Snapshot) error {
	if rd.request.Range != nil {
		return rd.setRows(snapshot.Scan(toRange(rd.request.Range), int(rd.request.RowLimit), rd.getByteLimit()))
	}
	for _, key := range rd.request.Keys {
		row, found, err := snapshot.Get(key)
		if rd.addValue(row, found); err != nil || rd.isFull() {
			return err
		}
	}
	return nil
}
