package client

// callTable holds the pending calls of a connection by ID. IDs are consecutive, so a
// ring has far fewer cache misses than a map. The zero value is empty.
type callTable struct {
	// ring is indexed by ID modulo its length, which is zero or a power of two.
	ring []*call
	// displaced has the calls that were still pending when the ring came back to their slot.
	displaced map[uint64]*call
	count     int
}

func (t *callTable) getSlot(id uint64) **call { return &t.ring[id&uint64(len(t.ring)-1)] }

func (t *callTable) add(added *call) {
	const minSlotCount, maxSlotCount, slotsPerCall = 16, 1 << 16, 8
	if t.count++; t.count*slotsPerCall > len(t.ring) && len(t.ring) < maxSlotCount {
		previous := t.ring
		t.ring = make([]*call, max(2*len(previous), minSlotCount))
		for _, c := range previous {
			if c != nil {
				*t.getSlot(c.id) = c
			}
		}
	}
	slot := t.getSlot(added.id)
	if older := *slot; older != nil {
		if t.displaced == nil {
			t.displaced = make(map[uint64]*call)
		}
		t.displaced[older.id] = older
	}
	*slot = added
}

// remove returns nil if no call with id is pending.
func (t *callTable) remove(id uint64) (removed *call) {
	if t.count == 0 {
		return nil
	}
	if slot := t.getSlot(id); *slot != nil && (*slot).id == id {
		removed, *slot = *slot, nil
	} else if removed = t.displaced[id]; removed != nil {
		delete(t.displaced, id)
	} else {
		return nil
	}
	t.count--
	return removed
}

// listCalls iterates over the calls, which may be added and removed meanwhile. It can miss some if the ring grows.
func (t *callTable) listCalls(yield func(*call) bool) {
	for index := 0; index < len(t.ring) && t.count > 0; index++ {
		if c := t.ring[index]; c != nil && !yield(c) {
			return
		}
	}
	for _, c := range t.displaced {
		if !yield(c) {
			return
		}
	}
}
