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
func (r *replica) updateRefillPin(ack *wire.StreamAck) {
	at := kv.Timestamp(ack.RefillTimestamp)
	if !r.state.Mode().Role.IsPrimary() || !r.isOnTimeline(ack.Timeline) {
		return
	}
	if !r.refillPin.isAt(at) {
		if r.refillPin.release(); at != 0 && at <= r.state.Applied() {
			// If that fails, offerRefill falls back to the checkpoint.
			r.refillPin.snapshot = r.store.Pin(at, "")
		}
	}
	r.refillPin.expiry = r.worker.env.Now() + timing.RefillPinTTL
}

func (r *replica) expireRefillPin() {
	if r.refillPin.expiry <= r.worker.env.Now() {
		r.refillPin.release()
	}
}
