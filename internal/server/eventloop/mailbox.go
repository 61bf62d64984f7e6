package eventloop

import (
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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

// arrival is the time at which eventCount events entered a mailbox.
type arrival struct {
	time       time.Duration
	eventCount int
}

// mail is the content of a mailbox.
type mail struct {
	events   []event
	arrivals []arrival
	tickDue  bool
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
	mutex    sync.Mutex
	notEmpty sync.Cond
	notFull  sync.Cond
	getTime  func() time.Duration
	mail
	byteCount int
	closed    bool
	// isPolled means that passes take the events, so nothing wakes waitForMail.
	isPolled bool
}

func newMailbox(getTime func() time.Duration) *mailbox {
	m := &mailbox{getTime: getTime}
	m.notEmpty.L, m.notFull.L = &m.mutex, &m.mutex
	return m
}

func (m *mailbox) exceedsLimits(factor int) bool {
	return len(m.events) >= factor*maxMailboxEvents || m.byteCount >= factor*maxMailboxBytes
}

// put copies events, whose encoded size is byteCount, to the queue.
func (m *mailbox) put(policy overflowPolicy, byteCount int, events ...event) {
	now := m.getTime()
	m.mutex.Lock()
	for policy == waitOnOverflow && m.exceedsLimits(1) && !m.closed {
		m.notFull.Wait()
	}
	if m.closed || policy == dropOnOverflow && m.exceedsLimits(overflowFactor) {
		m.mutex.Unlock()
		return
	}
	needsSignal := len(m.events) == 0 && !m.isPolled
	m.events, m.arrivals = append(m.events, events...), append(m.arrivals, arrival{now, len(events)})
	m.byteCount += byteCount
	m.mutex.Unlock()
	if needsSignal {
		m.notEmpty.Signal()
	}
}

func (m *mailbox) putTick() {
	m.mutex.Lock()
	m.tickDue = true
	needsSignal := !m.isPolled
	m.mutex.Unlock()
	if needsSignal {
		m.notEmpty.Signal()
	}
}

func (m *mailbox) setPolled(isPolled bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isPolled = isPolled
	m.notEmpty.Signal()
}

func (m *mail) hasWork() bool { return len(m.events) > 0 || m.tickDue }

// waitForMail waits for events or a tick that no pass will take. It returns false once the mailbox is closed.
func (m *mailbox) waitForMail() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for (m.isPolled || !m.hasWork()) && !m.closed {
		m.notEmpty.Wait()
	}
	return !m.closed
}

// take swaps the content with taken, whose slices it reuses. It returns false if the mailbox is empty or closed.
func (m *mailbox) take(taken *mail) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.closed || !m.hasWork() {
		return false
	}
	*taken, m.mail, m.byteCount = m.mail, mail{events: taken.events[:0], arrivals: taken.arrivals[:0]}, 0
	m.notFull.Broadcast()
	return true
}

func (m *mailbox) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closed = true
	m.notEmpty.Signal()
	m.notFull.Broadcast()
}
