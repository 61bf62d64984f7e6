package control

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// This file measures pb.StandbyStatus.UnpromotableMs. A control leader continues the time in its predecessor's last status.
// Outage logs can last for hours, so they also record it for a leader that has restarted.

// findLastPromotableTime returns the time on this node's clock at which its last status shows the standby as promotable.
// Without a status that is the start of the process.
func (n *nodeView) findLastPromotableTime() time.Duration {
	update, status := n.view.status, &pb.SiteStatus{}
	if update.GetModeVersion() != n.state.Mode.Version || status.UnmarshalVT(update.GetStatus()) != nil {
		return n.view.statusAt
	}
	return n.view.statusAt - time.Duration(status.Standby.GetUnpromotableMs())*time.Millisecond
}

// getLeaderlessUnpromotableMs is for a standby's node that knows no control leader, without which no promotion starts.
func (n *nodeView) getLeaderlessUnpromotableMs() uint64 {
	return n.computeUnpromotableMs(n.findLastPromotableTime())
}

// computeUnpromotableMs never returns zero, which means that the standby is promotable.
func (n *nodeView) computeUnpromotableMs(promotableAt time.Duration) uint64 {
	elapsed := max(n.env.Now()-promotableAt, time.Millisecond)
	for _, log := range n.state.OutageLogs {
		if log.OutageWallTime != 0 {
			elapsed = max(elapsed, n.env.WallTime().Sub(time.Unix(0, log.OutageWallTime)))
		}
	}
	return uint64(elapsed.Milliseconds())
}

// getOutageWallTime returns wire.OutageLog.OutageWallTime for a log that is opened now.
func (l *leader) getOutageWallTime() int64 {
	if !l.state.Allows(version.V5) {
		return 0
	}
	return l.env.WallTime().Add(-timing.ComputeOutageLogDelay(l.getLagLimit())).UnixNano()
}

// measureUnpromotableMs takes the current pb.SiteStatus.PromotionObstacle.
func (l *leader) measureUnpromotableMs(obstacle string) uint64 {
	if obstacle != "" {
		l.unpromotableMs = l.computeUnpromotableMs(l.promotableAt)
		return l.unpromotableMs
	}
	l.promotableAt, l.unpromotableMs = l.env.Now(), 0
	if l.state.Mode.Role == wire.Role_ROLE_PRIMARY && l.state.Remote.GetRole().IsStandby() {
		return l.link.details.GetUnpromotableMs()
	}
	return 0
}
