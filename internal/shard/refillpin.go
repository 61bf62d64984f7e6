package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// refillPin holds a primary replica's snapshot for the standby's round of refills. The zero value holds none.
type refillPin struct {
	snapshot *storage.PinnedSnapshot
	expiry   time.Duration
}

func (p *refillPin) isAt(timestamp kv.Timestamp) bool {
	return p.snapshot != nil && p.snapshot.Timestamp() == timestamp
}

func (p *refillPin) release() {
	if p.snapshot != nil {
		p.snapshot.Close()
	}
	*p = refillPin{}
}

// updateRefillPin keeps the rows as of the standby's round while checkpoints pass its timestamp.
func (e *exporter) updateRefillPin(ack *wire.StreamAck) {
	at := kv.Timestamp(ack.RefillTimestamp)
	if !e.state.Mode().Role.IsPrimary() || !e.isOnTimeline(ack.Timeline) {
		return
	}
	// A standby node that has just started does not know the round yet, and still needs the pin.
	if held := e.refillPin.snapshot; at == 0 && held != nil && kv.Timestamp(ack.Received) < held.Timestamp() {
		return
	}
	if !e.refillPin.isAt(at) {
		if e.refillPin.release(); at != 0 && at <= e.state.Applied() {
			// If that fails, offerRefill falls back to the checkpoint, and the standby starts a new round.
			e.refillPin.snapshot = e.store.Pin(at, "")
			e.archivedDigests.setPinnedPoint(ack.Timeline, e.getDigestPoint(at))
		}
	}
	e.refillPin.expiry = e.env.Now() + timing.RefillPinTTL
}

func (e *exporter) expireRefillPin() {
	if e.refillPin.expiry <= e.env.Now() {
		e.refillPin.release()
	}
}
