package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// receiveStreamAck takes the acknowledgments of a standby's replica, and of the holder of its outage log.
func (l *primaryLeader) receiveStreamAck(from kv.NodeID, ack *wire.StreamAck) {
	s, now := &l.shipper, l.env.Now()
	if ack.StartsOutageLog {
		if !s.mayStartOutageLog(ack) {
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

// mayStartOutageLog reports whether the shard is known to have the standby's history up to the start of the empty log of ack (O3).
// A leader on rolled-back disks would otherwise pass its challenge against that log, and lose confirmed commits unnoticed.
func (s *shipper) mayStartOutageLog(ack *wire.StreamAck) bool {
	if progress := s.getProgress(); progress == nil || progress.IsProcessUnchecked {
		// A started process may be on a reverted disk, and only the standby's replica has the commits above the log's start.
		return false
	}
	isChecked := s.getProgress().Cut != 0 && !s.isShippingHeld()
	// A promotion decides against whatever else the other site has up to the fork (H4).
	return isChecked || ack.Received <= s.state.Mode().ForkTimestamp || s.state.MatchesProof(kv.Timestamp(ack.Received), ack.StartProof)
}

// wouldBlockOutageLog reports whether this replica could not start an outage log as the leader, and another one safely can (O3).
// That takes a leader whose election owes nothing to this disk, and no silent voter that may know a later one.
func (r *replica) wouldBlockOutageLog() bool {
	site := r.site
	if !site.isProcessUnchecked() || !site.GetMode().GetRole().IsPrimary() || !site.IsLimitEnforced() {
		return false
	}
	hasSilentVoter := slices.ContainsFunc(r.raft.AppliedPosition().Voters, func(voter uint64) bool { return site.isDead(kv.NodeOfReplica(voter)) })
	r.hasFollowedWithoutVote = r.hasFollowedWithoutVote || r.raft.FollowsWithoutVote()
	return r.hasFollowedWithoutVote && !hasSilentVoter && wire.IsOutageLogLayout(site.Remote.GetReplicaCount(), len(site.remoteNodes))
}

// receivePassiveAck checks the history of a replica that needs a refill, and leaves the stream to its subscriber.
func (s *shipper) receivePassiveAck(from kv.NodeID, ack *wire.StreamAck) {
	verified, isRefillAcknowledged := s.digests.verified, s.digests.isRefillAcknowledged
	if _, isProven := s.checkAck(from, ack); isProven {
		s.env.Send(from, &wire.ChangeBatch{Shard: ack.Shard, Timeline: ack.Timeline})
	}
	s.digests.verified, s.digests.isRefillAcknowledged = verified, isRefillAcknowledged
}
