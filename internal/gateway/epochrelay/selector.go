package epochrelay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// MinRelayedNodeCount is the smallest site that uses relays. In a smaller one, their round trip costs more than the control nodes' queues.
const MinRelayedNodeCount = 48

const averagedResponseCount = 16

// Selector chooses the relay of one gateway: the first node from the middle of its group on that works, or else its own node.
// The gateways of a group thus agree without a message, and a disagreement costs only a further relay.
type Selector struct {
	self         kv.NodeID
	minNodeCount int
	// candidates are the nodes of the group up to self. There are none if the gateway fetches directly.
	candidates []candidate
	liveness   *wire.Liveness
	// unansweredSince is when the first request since the last response was sent to awaited, which is zero without one.
	awaited         kv.NodeID
	unansweredSince time.Duration
	// roundTrip is a moving average of the relayed fetches.
	roundTrip time.Duration
}

type candidate struct {
	node kv.NodeID
	// retryTime follows a silence of the relay.
	retryTime time.Duration
}

// NewSelector returns the Selector of node self. minNodeCount, unless it is zero, replaces MinRelayedNodeCount.
func NewSelector(self kv.NodeID, minNodeCount int) Selector {
	return Selector{self: self, minNodeCount: cmp.Or(minNodeCount, MinRelayedNodeCount)}
}

// SetSite forms the groups. Control nodes belong to none, because they are the busiest and answer their own gateways.
func (s *Selector) SetSite(site *wire.SiteState) {
	nodes := slices.Sorted(slices.Values(site.ListLocalNodes()))
	if s.candidates = nil; len(nodes) < s.minNodeCount || !site.Allows(version.V6) {
		return
	}
	nodes = slices.DeleteFunc(nodes, func(node kv.NodeID) bool { return slices.Contains(site.Control.GetNodes(), uint32(node)) })
	if index := slices.Index(nodes, s.self); index >= 0 {
		groupSize := int(math.Ceil(math.Sqrt(float64(len(nodes)))))
		group := nodes[index-index%groupSize : min(index-index%groupSize+groupSize, len(nodes))]
		// The first and last nodes are the control nodes' neighbors, which get their leaderships when those drain.
		group = slices.Concat(group[len(group)/2:], group[:len(group)/2])
		for _, node := range group[:slices.Index(group, s.self)+1] {
			s.candidates = append(s.candidates, candidate{node: node})
		}
	}
}

// SetLiveness takes the failure detector's verdict.
func (s *Selector) SetLiveness(liveness *wire.Liveness) { s.liveness = liveness }

// UsesRelays reports whether SelectRelay returns a node.
func (s *Selector) UsesRelays() bool { return len(s.candidates) > 0 }

// SelectRelay returns the node that gets a request at now, or zero if the gateway must ask the control replicas.
func (s *Selector) SelectRelay(now time.Duration) kv.NodeID {
	for index := range s.candidates {
		relay := &s.candidates[index]
		if relay.node == s.awaited && now-s.unansweredSince >= timing.EpochRelayTimeout {
			relay.retryTime, s.awaited = now+timing.EpochRelayRetryDelay, 0
		}
		if relay.node == s.self || now >= relay.retryTime && s.liveness.CanLead(relay.node) {
			if relay.node != s.awaited {
				s.awaited, s.unansweredSince = relay.node, now
			}
			return relay.node
		}
	}
	return 0
}

// RecordResponse takes any response that relay has passed on, also one to a finished fetch, and the age of its request.
func (s *Selector) RecordResponse(relay kv.NodeID, roundTrip time.Duration) {
	if relay == s.awaited {
		s.awaited = 0
	}
	s.roundTrip += (min(roundTrip, timing.EpochRelayTimeout) - s.roundTrip) / averagedResponseCount
}

// GetRetransmitTimeout returns when an unanswered fetch is repeated directly. If that happened
// to every fetch of a slow site, all of its gateways would add to the load of the control nodes.
func (s *Selector) GetRetransmitTimeout() time.Duration {
	if !s.UsesRelays() {
		return timing.EpochRetransmitInterval
	}
	return max(timing.EpochRetransmitInterval, 2*s.roundTrip)
}
