package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// receiveStreamAck takes the acknowledgments of a standby's replica, and of the holder of its outage log.
func (l *primaryLeader) receiveStreamAck(from kv.NodeID, ack *wire.StreamAck) {
	s, now := &l.shipper, l.env.Now()
	if ack.StartsOutageLog {
		if !s.mayStartOutageLog() {
			return
		}
		ack = ack.CloneVT()
		ack.History = s.state.DescribeHistory(kv.MaxTimestamp, kv.Timestamp(ack.Received))
	}
	if !ack.IsPassive {
		l.lastSubscription = now
	}
	// Without a subscriber, a passive replica must answer the challenges that precede its refill (H3).
	if !ack.IsPassive || now-l.lastSubscription >= timing.SubscriptionTimeout {
		s.receiveStreamAck(from, ack)
	} else {
		s.receivePassiveAck(from, ack)
	}
}

// mayStartOutageLog reports whether the shard is known to have the standby's history without a comparison (O3).
// A leader on rolled-back disks would otherwise pass its challenge against the empty log, and lose confirmed commits unnoticed.
func (s *shipper) mayStartOutageLog() bool {
	return s.getProgress().GetCut() != 0 && !s.isShippingHeld()
}

// receivePassiveAck checks the history of a replica that needs a refill, and leaves the stream to its subscriber.
func (s *shipper) receivePassiveAck(from kv.NodeID, ack *wire.StreamAck) {
	verified, isRefillAcknowledged := s.digests.verified, s.digests.isRefillAcknowledged
	if _, isProven := s.checkAck(from, ack); isProven {
		s.env.Send(from, &wire.ChangeBatch{Shard: ack.Shard, Timeline: ack.Timeline})
	}
	s.digests.verified, s.digests.isRefillAcknowledged = verified, isRefillAcknowledged
}
