package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// maxPinCount bounds the disk space that pinned snapshots retain.
	maxPinCount = 32
	// reservedPinCount of them are for administrators, so that no other caller can block a backup or a verification.
	reservedPinCount = 8
)

// pin is one holder's claim on the state at a timestamp. It applies to all replicas of a worker.
type pin struct {
	// PinRecord is immutable.
	*wire.PinRecord
	// name identifies the state in a base. Two timelines can have the same timestamp.
	name      string
	expiry    time.Duration
	isRemoved bool
}

// isValidOn reports whether timeline has the pinned state at the pin's timestamp.
func (p *pin) isValidOn(timeline uint64, history []*wire.Timeline) bool {
	if timeline == p.Timeline {
		return true
	}
	descendants, isKnown := wire.ListDescendants(history, p.Timeline)
	index := slices.IndexFunc(descendants, func(descendant *wire.Timeline) bool { return descendant.Id == timeline })
	return isKnown && index >= 0 && kv.Timestamp(p.Timestamp) <= wire.FindLowestFork(descendants[:index+1])
}

// isRolledBack reports whether a fork in history has abandoned the pinned state.
func (p *pin) isRolledBack(history []*wire.Timeline) bool {
	descendants, isKnown := wire.ListDescendants(history, p.Timeline)
	return isKnown && kv.Timestamp(p.Timestamp) > wire.FindLowestFork(descendants)
}

// pinTable holds the pins of a worker.
type pinTable struct {
	pins []*pin
	// isChanged is set when listRecords would return something else.
	isChanged bool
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
	p.expiry = now + time.Duration(ttlMilliseconds)*time.Millisecond
	t.removeExpired(now)
}

func (t *pinTable) removeExpired(now time.Duration) {
	t.removeFunc(func(p *pin) bool { return p.expiry <= now })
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
