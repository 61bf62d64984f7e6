package kv

import (
	"math/bits"
	"math/rand/v2"

	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// txnMapSeeds are random so that clients cannot choose colliding IDs. No result depends on them.
var txnMapSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

// TxnMap is a hash table with linear probing, keyed by transaction ID. A lookup reads adjacent
// slots, where the built-in map follows three pointers. The zero value is an empty map.
type TxnMap[Value any] struct {
	// The length of slots is zero or a power of two. A slot with the zero ID is empty.
	slots []txnSlot[Value]
	count int
	// zeroValue belongs to the zero ID, if the map has it.
	zeroValue *Value
}

type txnSlot[Value any] struct {
	id    TxnID
	value Value
}

const minTxnSlotCount = 8

// NewTxnMap returns a map that takes capacity entries before it grows.
func NewTxnMap[Value any](capacity int) TxnMap[Value] {
	return TxnMap[Value]{slots: make([]txnSlot[Value], max(1<<bits.Len(uint(capacity*4/3)), minTxnSlotCount))}
}

// Len returns the number of entries.
func (m *TxnMap[Value]) Len() int {
	if m.zeroValue != nil {
		return m.count + 1
	}
	return m.count
}

func (m *TxnMap[Value]) findHome(id TxnID) int {
	high, low := bits.Mul64(id.High^txnMapSeeds[0], id.Low^txnMapSeeds[1])
	const goldenRatio = 0x9E3779B97F4A7C15
	home, _ := bits.Mul64((high^low)*goldenRatio, uint64(len(m.slots)))
	return int(home)
}

// findSlot returns the index of id, or of the empty slot for it.
func (m *TxnMap[Value]) findSlot(id TxnID) int {
	index := m.findHome(id)
	for m.slots[index].id != id && m.slots[index].id != (TxnID{}) {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

// Prefetch prefetches the slot at which the search for id starts.
func (m *TxnMap[Value]) Prefetch(id TxnID) {
	if len(m.slots) > 0 {
		prefetch.Value(&m.slots[m.findHome(id)])
	}
}

// Get returns the value of id, or the zero value and false.
func (m *TxnMap[Value]) Get(id TxnID) (value Value, found bool) {
	switch {
	case id == TxnID{} && m.zeroValue != nil:
		return *m.zeroValue, true
	case id == TxnID{} || m.count == 0:
		return value, false
	}
	slot := &m.slots[m.findSlot(id)]
	return slot.value, slot.id == id
}

// All iterates over the entries in a random order.
func (m *TxnMap[Value]) All(yield func(TxnID, Value) bool) {
	for _, slot := range m.slots {
		if slot.id != (TxnID{}) && !yield(slot.id, slot.value) {
			return
		}
	}
	if m.zeroValue != nil {
		yield(TxnID{}, *m.zeroValue)
	}
}

// Put sets the value of id.
func (m *TxnMap[Value]) Put(id TxnID, value Value) { m.Swap(id, value) }

// Swap sets the value of id, and returns the previous one or the zero value.
func (m *TxnMap[Value]) Swap(id TxnID, value Value) (previous Value) {
	if id == (TxnID{}) {
		previous, m.zeroValue = m.Take(id), new(value)
		return previous
	}
	if 4*m.count >= 3*len(m.slots) {
		m.resize(max(2*len(m.slots), minTxnSlotCount))
	}
	slot := &m.slots[m.findSlot(id)]
	if slot.id != id {
		m.count++
	}
	previous, *slot = slot.value, txnSlot[Value]{id, value}
	return previous
}

func (m *TxnMap[Value]) resize(slotCount int) {
	previous := m.slots
	m.slots = make([]txnSlot[Value], slotCount)
	for _, slot := range previous {
		if slot.id != (TxnID{}) {
			m.slots[m.findSlot(slot.id)] = slot
		}
	}
}

// Delete removes id, if the map has it.
func (m *TxnMap[Value]) Delete(id TxnID) { m.Take(id) }

// Take removes id, and returns its value or the zero value.
func (m *TxnMap[Value]) Take(id TxnID) (value Value) {
	if id == (TxnID{}) {
		if m.zeroValue != nil {
			value, m.zeroValue = *m.zeroValue, nil
		}
		return value
	}
	if m.count == 0 {
		return value
	}
	gap, mask := m.findSlot(id), len(m.slots)-1
	if value = m.slots[gap].value; m.slots[gap].id != id {
		return value
	}
	// Later entries of the probe sequence move into the gap, unless their home is behind it.
	for index := (gap + 1) & mask; m.slots[index].id != (TxnID{}); index = (index + 1) & mask {
		if (index-m.findHome(m.slots[index].id))&mask >= (index-gap)&mask {
			m.slots[gap], gap = m.slots[index], index
		}
	}
	m.slots[gap], m.count = txnSlot[Value]{}, m.count-1
	return value
}
