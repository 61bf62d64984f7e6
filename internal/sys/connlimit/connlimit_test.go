package connlimit

import "testing"

type fakeSocket struct{ isClosed bool }

func (s *fakeSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestOldestUnconfirmedConnectionIsEvicted(t *testing.T) {
	limiter := NewLimiter(3)
	var sockets [7]fakeSocket
	var slots []*Slot
	admit := func() { slots = append(slots, limiter.Admit(&sockets[len(slots)])) }
	admit()
	slots[0].Confirm()
	admit()
	admit()
	admit() // Evicts socket 1.
	slots[1].Release()
	slots[2].Confirm()
	slots[3].Confirm()
	if admit(); slots[4] != nil {
		t.Error("a fourth connection was admitted beside three confirmed ones")
	}
	slots[0].Release()
	admit()
	admit() // Evicts socket 5.
	if expected := [7]fakeSocket{1: {true}, 4: {true}, 5: {true}}; sockets != expected {
		t.Errorf("the closed sockets are %v, expected %v", sockets, expected)
	}
}
