package eventloop

import "os"

// Prototype: the goroutine that has an event for an idle actor runs the actor's batch itself.
// A slow batch then blocks a connection or the log writer, and Stop does not wait for it.
var isInlineEnabled = os.Getenv("PLIMSOLL_INLINE") != ""

// tryClaim reserves an idle loop for runInline.
func (l *Loop) tryClaim() bool {
	if !isInlineEnabled || l.runtime.GetBatchInterval() > 0 {
		return false
	}
	m := l.mailbox
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClaimed || m.closed || m.tickDue || len(m.events) > 0 || l.target == nil {
		return false
	}
	m.isClaimed = true
	return true
}

// release ends a claim, and returns the loop that the batch has claimed in turn, or nil.
func (l *Loop) release() *Loop {
	next, m := l.next, l.mailbox
	l.next = nil
	m.mutex.Lock()
	m.isClaimed = false
	hasWork := m.tickDue || len(m.events) > 0
	m.mutex.Unlock()
	if hasWork {
		m.notEmpty.Signal()
	}
	return next
}

// claimLoop claims one of the loops for which r has events, or returns nil.
func (r *router) claimLoop() *Loop {
	for id := range r.batches {
		if loop := r.runtime.loops[id]; len(r.batches[id].events) > 0 && loop.tryClaim() {
			return loop
		}
	}
	return nil
}

func runInline(l *Loop) {
	for ; l != nil; l = l.release() {
		l.mailbox.mutex.Lock()
		events := l.mailbox.events
		l.mailbox.events, l.mailbox.byteCount = nil, 0
		l.mailbox.notFull.Broadcast()
		l.mailbox.mutex.Unlock()
		l.runBatch(l.target, events, false)
	}
}

// PostInline is Post for a caller that may run the batch.
func (l *Loop) PostInline(posted func()) {
	isClaimed := l.tryClaim()
	l.Post(posted)
	if isClaimed {
		runInline(l)
	}
}
