package eventloop

import (
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// A mailbox is full at either limit. The loop holds as much again while it works.
const (
	maxMailboxEvents = 64 << 10
	maxMailboxBytes  = 32 << 20
	// Control messages, which must not wait, are dropped at this multiple of the limits.
	overflowFactor = 4
)

// event is a message from a node, or a posted function.
type event struct {
	from    kv.NodeID
	message wire.Message
	posted  func()
}

// overflowPolicy says what put does with a full mailbox.
type overflowPolicy int

const (
	// acceptOverflow is for local events, whose senders bound them.
	acceptOverflow overflowPolicy = iota
	waitOnOverflow
	dropOnOverflow
)

// mailbox is a queue with many producers and one consumer, which takes all events at once.
type mailbox struct {
	mutex     sync.Mutex
	notEmpty  sync.Cond
	notFull   sync.Cond
	events    []event
	byteCount int
	tickDue   bool
	closed    bool
}

func newMailbox() *mailbox {
	m := &mailbox{}
	m.notEmpty.L, m.notFull.L = &m.mutex, &m.mutex
	return m
}

func (m *mailbox) exceedsLimits(factor int) bool {
	return len(m.events) >= factor*maxMailboxEvents || m.byteCount >= factor*maxMailboxBytes
}

// put copies events, whose encoded size is byteCount, to the queue.
func (m *mailbox) put(policy overflowPolicy, byteCount int, events ...event) {
	m.mutex.Lock()
	for policy == waitOnOverflow && m.exceedsLimits(1) && !m.closed {
		m.notFull.Wait()
	}
	if m.closed || policy == dropOnOverflow && m.exceedsLimits(overflowFactor) {
		m.mutex.Unlock()
		return
	}
	wasEmpty := len(m.events) == 0
	m.events = append(m.events, events...)
	m.byteCount += byteCount
	m.mutex.Unlock()
	if wasEmpty {
		m.notEmpty.Signal()
	}
}

func (m *mailbox) putTick() {
	m.mutex.Lock()
	m.tickDue = true
	m.mutex.Unlock()
	m.notEmpty.Signal()
}

// take waits for events or a tick, and makes empty the new queue. It returns
// false once the mailbox is closed.
func (m *mailbox) take(empty []event) (events []event, tickDue, open bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.events) == 0 && !m.tickDue && !m.closed {
		m.notEmpty.Wait()
	}
	events, tickDue = m.events, m.tickDue
	m.events, m.byteCount, m.tickDue = empty, 0, false
	m.notFull.Broadcast()
	return events, tickDue, !m.closed
}

func (m *mailbox) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closed = true
	m.notEmpty.Signal()
	m.notFull.Broadcast()
}
