package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// maxPinCount bounds the disk space that pinned snapshots retain.
	maxPinCount = 32
	// reservedPinCount of them are for administrators, so that no other caller can block a backup or a verification.
	reservedPinCount = 8
	// maxEndedPinCount bounds the pins whose end a worker remembers.
	maxEndedPinCount = 256
)

// pin is one holder's claim on the state at a timestamp. It applies to all replicas of a worker.
type pin struct {
	// PinRecord is immutable.
	*wire.PinRecord
	// name identifies the state in a base. Two timelines can have the same timestamp.
	name      string
	expiry    time.Duration
	isRemoved bool
	// receivedAt is zero for a pin from before the start of the process.
	receivedAt time.Duration
}

// isSuperseded reports whether history has a successor of the pin's timeline. Gateways refuse to read, renew or release such a pin.
func (p *pin) isSuperseded(history []*wire.Timeline) bool {
	descendants, _ := wire.ListDescendants(history, p.Timeline)
	return len(descendants) > 0
}

func (p *pin) getTTL() time.Duration { return time.Duration(p.TtlMs) * time.Millisecond }

// pinTable holds the pins of a worker.
type pinTable struct {
	pins []*pin
	// isChanged is set when listRecords would return something else.
	isChanged bool
	// endedTimestamps are those of the latest pins that have expired or been released, the oldest first.
	endedTimestamps []uint64
}

// find returns nil if there is no such pin.
func (t *pinTable) find(id, timestamp uint64) *pin {
	for _, p := range t.pins {
		if p.Id == id && p.Timestamp == timestamp {
			return p
		}
	}
	return nil
}

func (t *pinTable) hasTimestamp(timestamp uint64) bool {
	return slices.ContainsFunc(t.pins, func(p *pin) bool { return p.Timestamp == timestamp })
}

// add returns false if the record's holder may not take another pin.
func (t *pinTable) add(record *wire.PinRecord, now time.Duration) bool {
	unreservedCount := 0
	for _, p := range t.pins {
		if !p.Holder.GetIsAdministrator() {
			unreservedCount++
		}
	}
	if len(t.pins) >= maxPinCount || !record.Holder.GetIsAdministrator() && unreservedCount >= maxPinCount-reservedPinCount {
		return false
	}
	t.pins = append(t.pins, &pin{PinRecord: record, name: fmt.Sprintf("%016x-%016x", record.Timeline, record.Timestamp)})
	t.isChanged = true
	t.renew(record.Id, record.Timestamp, record.TtlMs, now)
	return true
}

// renew sets the TTL of a pin, if it exists. Zero removes it.
func (t *pinTable) renew(id, timestamp, ttlMilliseconds uint64, now time.Duration) {
	p := t.find(id, timestamp)
	if p == nil {
		return
	}
	if p.TtlMs != ttlMilliseconds {
		p.PinRecord = p.CloneVT()
		p.TtlMs, t.isChanged = ttlMilliseconds, true
	}
	if p.expiry = now + p.getTTL(); ttlMilliseconds == 0 {
		t.endPins(func(other *pin) bool { return other == p })
	}
}

// postponeExpiry adds delay to the time that each pin has left, up to its TTL.
func (t *pinTable) postponeExpiry(delay, now time.Duration) {
	for _, p := range t.pins {
		p.expiry = min(p.expiry+delay, now+p.getTTL())
	}
}

func (t *pinTable) removeExpired(now time.Duration) {
	t.endPins(func(p *pin) bool { return p.expiry <= now })
}

// endPins is removeFunc for a cause that applies to the other nodes' copies of the pins too.
func (t *pinTable) endPins(hasEnded func(*pin) bool) {
	for _, p := range t.pins {
		if hasEnded(p) {
			t.endedTimestamps = append(t.endedTimestamps[max(len(t.endedTimestamps)+1-maxEndedPinCount, 0):], p.Timestamp)
		}
	}
	t.removeFunc(hasEnded)
}

func (t *pinTable) hasEnded(timestamp uint64) bool {
	return slices.Contains(t.endedTimestamps, timestamp)
}

func (t *pinTable) removeFunc(shouldRemove func(*pin) bool) {
	t.pins = slices.DeleteFunc(t.pins, func(p *pin) bool {
		p.isRemoved = shouldRemove(p)
		t.isChanged = t.isChanged || p.isRemoved
		return p.isRemoved
	})
}

func (t *pinTable) listRecords() (records []*wire.PinRecord) {
	for _, p := range t.pins {
		records = append(records, p.PinRecord)
	}
	return records
}
