package feed

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// sourceSelector decides when a shard's next request is sent, and to which node. It stays with
// a node that answers, and otherwise tries the candidates in turn.
type sourceSelector struct {
	current   kv.NodeID
	isWaiting bool
	// mustMove means that the next request goes to the candidate after current.
	mustMove bool
	// dueAt is when the reply is overdue or, unless isWaiting, the next request may be sent.
	dueAt time.Duration
	// failingTickCount counts the ticks since the first request after the last success. It is valid if isTrying.
	failingTickCount int
	isTrying         bool
	// lacking has the nodes that do not have the requested commits. expiredCount of them have had them.
	lacking      []kv.NodeID
	expiredCount int
	// asked has the nodes that have got a request within the current timeout.
	asked []kv.NodeID
	// deferredTickCount counts the ticks since a node first declined to use the link between the sites. It is valid if isDeferred.
	deferredTickCount int
	isDeferred        bool
}

// isDue reports whether a request should be sent now.
func (s *sourceSelector) isDue(now time.Duration, isDead func(kv.NodeID) bool) bool {
	return now >= s.dueAt || s.isWaiting && isDead(s.current)
}

// selectNode returns the node for a request that is sent now, or zero if no candidate can answer.
func (s *sourceSelector) selectNode(candidates []kv.NodeID, now time.Duration, isDead func(kv.NodeID) bool) kv.NodeID {
	if !s.isTrying {
		s.isTrying, s.failingTickCount, s.asked = true, 0, nil
	}
	first := slices.Index(candidates, s.current)
	if first < 0 || s.mustMove || s.isWaiting {
		first++
	}
	for offset := range candidates {
		if node := candidates[(first+offset)%len(candidates)]; !isDead(node) && !slices.Contains(s.lacking, node) {
			s.current, s.isWaiting, s.mustMove, s.dueAt = node, true, false, now+timing.FeedFetchTimeout
			return node
		}
	}
	s.isWaiting, s.dueAt = false, now+timing.FeedRetryDelay
	return 0
}

// extendTimeout leaves time for the first request to node to time out, and for the next candidate to be asked.
// So no number of slow or silent nodes ends a feed before it has asked the others.
func (s *sourceSelector) extendTimeout(node kv.NodeID) {
	if !slices.Contains(s.asked, node) {
		s.asked = append(s.asked, node)
		s.failingTickCount = min(s.failingTickCount, int((timing.FeedSourceTimeout-2*timing.FeedFetchTimeout)/timing.TickInterval))
	}
}

// recordSuccess makes the next request go to node at once, unless that node is behind.
func (s *sourceSelector) recordSuccess(node kv.NodeID, isBehind bool) {
	*s = sourceSelector{current: node, mustMove: isBehind}
}

// recordFailure handles a reply of node without commits.
func (s *sourceSelector) recordFailure(node kv.NodeID, status wire.Changes_Status, now time.Duration) {
	if status != wire.Changes_UNAVAILABLE && !slices.Contains(s.lacking, node) {
		if s.lacking = append(s.lacking, node); status == wire.Changes_EXPIRED {
			s.expiredCount++
		}
	}
	if node == s.current && s.isWaiting {
		s.isWaiting, s.mustMove, s.dueAt = false, true, now+timing.FeedRetryDelay
		if status != wire.Changes_UNAVAILABLE {
			// The node is not asked again, so the next request is no retry.
			s.dueAt = now
		}
	}
}

// recordPending makes node get the request again. isDeferred means that node has made no progress with it.
func (s *sourceSelector) recordPending(node kv.NodeID, isDeferred bool) {
	if isDeferred != s.isDeferred {
		s.isDeferred, s.deferredTickCount = isDeferred, 0
	}
	if s.isTrying = false; node == s.current {
		s.isWaiting, s.dueAt = false, 0
	}
}

func (s *sourceSelector) restartTimeout() { s.failingTickCount = 0 }

func (s *sourceSelector) tick() {
	s.failingTickCount++
	s.deferredTickCount++
}

// isStalled reports whether the other site has long deferred the request. That never times out.
func (s *sourceSelector) isStalled() bool {
	return s.isDeferred && s.deferredTickCount >= int(timing.FeedStallTimeout/timing.TickInterval)
}

// hasTimedOut counts ticks instead of time, because a pause of this process shows nothing about the other nodes.
func (s *sourceSelector) hasTimedOut() bool {
	return s.isTrying && s.failingTickCount >= int(timing.FeedSourceTimeout/timing.TickInterval)
}

// listUndecided returns the candidates that may have the requested commits.
func (s *sourceSelector) listUndecided(candidates []kv.NodeID) []kv.NodeID {
	return slices.DeleteFunc(slices.Clone(candidates), func(node kv.NodeID) bool { return slices.Contains(s.lacking, node) })
}
