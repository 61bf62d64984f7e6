package changestream

import (
	"cmp"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Subscription is the last acknowledgment that a primary replica has seen, from
// the standby or as a copy from its leader. With it a new leader resumes the stream
// at once. Waiting for the receiver to find it would add timing.SourceSearchTimeout and a round
// trip to the lag of the whole site. The zero value is empty.
type Subscription struct {
	subscriber                      kv.NodeID
	ack                             *wire.StreamAck
	receivedAt, nextCopy, nextProbe time.Duration
}

// Record remembers ack, which arrived from node from.
func (s *Subscription) Record(from kv.NodeID, ack *wire.StreamAck, now time.Duration) {
	s.subscriber, s.ack, s.receivedAt = cmp.Or(kv.NodeID(ack.Subscriber), from), ack, now
}

// IsSuperseded reports whether ack is from a former subscriber, whose site has since given the stream to the live one.
// A node that is cut off only from its own site would otherwise restart the stream with every acknowledgment.
func (s *Subscription) IsSuperseded(ack *wire.StreamAck, now time.Duration) bool {
	return ack.StateVersion < s.ack.GetStateVersion() && ack.StreamId != s.ack.StreamId && ack.Timeline == s.ack.Timeline &&
		now-s.receivedAt < timing.StreamAckTimeout
}

// ReachesEmptyLog reports whether the live subscriber is an outage log without a batch, and ack has received up to its start.
func (s *Subscription) ReachesEmptyLog(ack *wire.StreamAck) bool {
	return s.ack.GetStartsOutageLog() && ack.Received >= s.ack.Received
}

// TakeCopy returns the recorded acknowledgment for the followers, or nil if they got one recently.
func (s *Subscription) TakeCopy(now time.Duration) *wire.StreamAck {
	if now < s.nextCopy {
		return nil
	}
	copied := s.ack.CloneVT()
	copied.Subscriber, s.nextCopy = uint32(s.subscriber), now+timing.SubscriptionCopyInterval
	return copied
}

// MaybeSendProbe opens a follower's connection to the subscriber, which takes three round
// trips that a leader change would add to the lag. A receiver ignores a batch without a timeline.
func (s *Subscription) MaybeSendProbe(env actor.Env) {
	if now := env.Now(); now >= s.nextProbe {
		s.nextProbe = now.Truncate(timing.SubscriberProbeInterval) + timing.SubscriberProbeInterval
		env.Send(s.subscriber, &wire.ChangeBatch{Shard: s.ack.Shard})
	}
}

// Resume passes the recorded acknowledgment to receiveAck, if it is recent.
func (s *Subscription) Resume(receiveAck func(kv.NodeID, *wire.StreamAck), now time.Duration) {
	if s.ack != nil && now-s.receivedAt < timing.SubscriptionTimeout {
		receiveAck(s.subscriber, s.ack)
	}
}
