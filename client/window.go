package client

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// A refusal costs an overloaded node CPU, and its retry loses its position. So after the first one, a
// connection limits its unanswered calls to what the node admits, and queues new work in
// arrival order. See journal/send-window.md.
const (
	minWindowSize = 16
	// successesPerWindowSlot sets the growth of a full window, and so the share of refused calls.
	successesPerWindowSlot = 32
	// From fastGrowthTicks after a refusal, a full window grows with each tick. From
	// unlimitedTicks on, it is removed if no request is queued.
	fastGrowthTicks = 6
	unlimitedTicks  = int(time.Second / timing.ClientTickInterval)
)

// sendWindow is guarded by its connection's mutex. The zero value has no limit.
type sendWindow struct {
	// size limits the calls that are sent and unanswered, unless it is zero.
	size int
	// successCount is the part of the successes that has not raised size yet.
	successCount                    int
	ticksSinceRefusal, backlogTicks int
	// hasProgress is set by a success since the last tick.
	hasProgress bool

	// queues holds the retries, which are sent first, and the first attempts.
	queues                   [2][]*queuedRequest
	queuedCount, queuedBytes int
}

// queuedRequest has no call once it has been removed.
type queuedRequest struct {
	call *call
	body requestBody
	// expiry is zero for a call without a deadline.
	start, expiry time.Time
}

// isNewWork reports whether request begins a transaction or read. Others hold locks or a snapshot, and are never queued.
func isNewWork(request *pb.Request) bool {
	switch get := request.Get; {
	case get != nil:
		return get.ReadPoint.GetTimestamp() == 0 && get.LockPriority == 0 && get.UnlockedKeyCount == 0 && !get.Unlock
	case request.Commit != nil:
		return len(request.Commit.ReadKeys) == 0 && len(request.Commit.ReadRanges) == 0
	default:
		return request.Scan != nil && request.Scan.ReadPoint.GetTimestamp() == 0
	}
}

// hasRoom takes the connection's pending calls, which include the queued ones.
func (w *sendWindow) hasRoom(pendingCount int) bool {
	return w.size == 0 || pendingCount-w.queuedCount < w.size
}

// isQueueFull reserves half of the connection's capacity for the work that has begun.
func (w *sendWindow) isQueueFull() bool {
	return w.queuedCount >= maxPendingCalls/2 || w.queuedBytes >= maxQueuedBytes/2
}

func (w *sendWindow) addRequest(body requestBody, waiter *call, now time.Time) {
	waiter.queued = &queuedRequest{call: waiter, body: slices.Clone(body), start: now}
	if deadline, hasDeadline := waiter.exchange.ctx.Deadline(); hasDeadline {
		waiter.queued.expiry = computeExpiry(deadline, now)
	}
	queue := &w.queues[1]
	if waiter.exchange.isRetry {
		queue = &w.queues[0]
	}
	*queue = append(*queue, waiter.queued)
	w.queuedCount, w.queuedBytes = w.queuedCount+1, w.queuedBytes+len(body)
}

// computeExpiry returns the end of a wait for capacity that begins at now.
func computeExpiry(deadline, now time.Time) time.Time {
	return deadline.Add(-min(deadline.Sub(now)/2, timing.MaxDeadlineMargin))
}

// removeRequest returns the request of waiter, which must be queued.
func (w *sendWindow) removeRequest(waiter *call) requestBody {
	body := waiter.queued.body
	w.queuedCount, w.queuedBytes = w.queuedCount-1, w.queuedBytes-len(body)
	*waiter.queued, waiter.queued = queuedRequest{}, nil
	return body
}

// findNextCall returns nil if no request is queued.
func (w *sendWindow) findNextCall() *call {
	for index := range w.queues {
		for queue := &w.queues[index]; len(*queue) > 0; *queue = (*queue)[1:] {
			if next := (*queue)[0].call; next != nil {
				return next
			}
		}
		w.queues[index] = nil
	}
	return nil
}

func (w *sendWindow) isExpired(request *queuedRequest, now time.Time) bool {
	return !request.expiry.IsZero() && now.After(request.expiry) ||
		w.backlogTicks >= maxShortageTicks && now.Sub(request.start) > timing.OverloadQueueTimeout
}

// recordResponses resizes the window. pendingCount still includes the calls that responses answer.
func (w *sendWindow) recordResponses(responses []*pb.Response, pendingCount int) {
	for _, response := range responses {
		switch {
		case response.Error.GetNodeOverloaded():
			if w.hasRoom(pendingCount) {
				w.size = pendingCount - w.queuedCount
			}
			w.size, w.ticksSinceRefusal = max(w.size-1, minWindowSize), 0
		case w.queuedCount > 0 && response.Error == nil:
			w.hasProgress = true
			if w.successCount++; w.successCount == successesPerWindowSlot {
				w.size, w.successCount = w.size+1, 0
			}
		}
	}
}

func (w *sendWindow) tick() {
	if w.backlogTicks++; w.queuedCount == 0 {
		w.backlogTicks = 0
	}
	switch w.ticksSinceRefusal++; {
	case w.ticksSinceRefusal >= unlimitedTicks && w.queuedCount == 0:
		w.size = 0
	case w.ticksSinceRefusal < fastGrowthTicks || w.queuedCount == 0:
	case w.hasProgress:
		w.size += w.size / 4
	default:
		// The node may be stalled, or all calls may be waiting for locks.
		w.size += minWindowSize
	}
	w.hasProgress = false
}

// releaseQueuedRequests fails the expired requests, and sends those for which the window has room. The caller holds the mutex.
func (conn *connection) releaseQueuedRequests() {
	window := &conn.window
	if window.queuedCount == 0 {
		return
	}
	for next, now := window.findNextCall(), time.Now(); next != nil; next = window.findNextCall() {
		switch {
		case window.isExpired(next.queued, now):
			conn.failCall(next.id, &Error{Kind: ErrThrottled, Message: "node " + conn.address + " is overloaded: the request was not sent in time", isFinal: true})
		case !window.hasRoom(conn.pending.count):
			return
		default:
			if next.startTick = conn.tickCount; conn.batch.add(next.id, window.removeRequest(next), false) {
				conn.signalSender()
			}
		}
	}
}
