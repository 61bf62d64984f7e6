package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
)

// sendStreamPositions gives the control agent the input of the digest vectors (H12).
func (p *reporter) sendStreamPositions(replicas []*replica) {
	if len(p.site.remoteNodes) == 0 {
		return
	}
	isRepeatDue := p.env.Now() >= p.nextPositionRepeat
	if isRepeatDue {
		p.nextPositionRepeat = p.env.Now().Truncate(timing.ReportRepeatInterval) + timing.ReportRepeatInterval
	}
	var positions *wire.StreamPositions
	addPosition := func(r *replica, point shardstate.DigestPoint) {
		if point.Digest == 0 || point == r.leader.reportedPosition && !isRepeatDue {
			return
		}
		if positions == nil {
			positions = &wire.StreamPositions{Timeline: p.site.Mode.Timeline}
		}
		positions.AddPosition(r.shard, point.Timestamp, point.Digest)
		r.leader.reportedPosition = point
	}
	for _, r := range replicas {
		switch {
		case r.leader == nil || !r.isOnTimeline(p.site.Mode.Timeline):
		case r.primary != nil:
			addPosition(r, r.primary.shipper.getStreamPosition())
		default:
			for point := range r.state.ListBatchEnds(r.leader.reportedPosition.Timestamp) {
				addPosition(r, point)
			}
			addPosition(r, r.getDigestPoint(r.state.ResolvedTimestamp()))
		}
	}
	if positions != nil {
		p.env.Send(p.site.self, positions)
	}
}

// getStreamPosition returns the position that the standby's shard has once its refill or the batches in flight have arrived.
func (s *shipper) getStreamPosition() shardstate.DigestPoint {
	if sent, _ := s.sender.GetPosition(); sent == s.digests.lastBatchEnd.Timestamp && !s.digests.isRefillAcknowledged {
		return s.digests.lastBatchEnd
	}
	return s.digests.verified
}
