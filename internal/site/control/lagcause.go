package control

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

const outageNoticeInterval = timing.LinkTimeout / 4

// outageNotices tell the primary why a standby without a control leader sends no cross-site heartbeats.
type outageNotices struct {
	nextSend time.Duration
	// last is nil until a notice has arrived.
	last       *wire.StandbyOutage
	receivedAt time.Duration
}

func (a *Agent) maybeSendOutageNotice() {
	now, dead := a.env.Now(), a.detector.GetLiveness().Dead
	if len(dead) == 0 || now < a.outages.nextSend || !isStandby(a.state) || a.getControlLeader() != 0 {
		return
	}
	a.outages.nextSend = now + outageNoticeInterval
	for _, node := range placement.ToNodeIDs(a.state.Remote.GetControl().GetNodes()) {
		a.env.Send(node, &wire.StandbyOutage{DeadNodes: dead})
	}
}

// findOutagePin returns nil unless the standby has recently said that it lacks a control leader.
func (n *nodeView) findOutagePin() *wire.CutPin {
	dead := n.outages.last.GetDeadNodes()
	if len(dead) == 0 || n.env.Now()-n.outages.receivedAt >= timing.LinkTimeout || n.link.getSilence(n.env.Now()) < timing.LinkTimeout {
		return nil
	}
	return &wire.CutPin{Node: dead[0], Cause: fmt.Sprintf("the standby has no control leader, because it has lost contact with %d of its nodes", len(dead))}
}

// minHighLag is above the lag of a healthy distant standby, and below 80% of the lowest lag limit.
const minHighLag = 600 * time.Millisecond

// computeHighLag returns the lag from which a primary names a cause, and sends no history to the feeds of the other site.
func computeHighLag(limit time.Duration) time.Duration { return max(limit/4, minHighLag) }

// describeLagCause returns the cause and the remedy that a primary's gateways tell the clients that they refuse.
// It is empty while the lag is low.
func (l *leader) describeLagCause() string {
	isLagLow := l.lag.isMeasured && l.lag.getLag(l.env.Now()) < computeHighLag(l.getLagLimit())
	if !l.state.Mode.Role.IsPrimary() || !l.state.IsLimitEnforced() || isLagLow {
		return ""
	}
	if shards := l.monitor.shards.Leaderless; len(shards) > 0 {
		return fmt.Sprintf("shard %d of site %q has no leader; start or reconnect its nodes %v", shards[0], l.state.Site, l.state.Shards[shards[0]].Nodes)
	}
	pin := l.monitor.findPin()
	if isPrimaryShard := pin != nil && proto.Equal(pin, l.monitor.findShardPin()); isPrimaryShard {
		return l.describePin(pin) + "; inspect that node"
	}
	return l.describePin(pin) + "; " + wire.StandbyLagRemedy
}

func (l *leader) describePin(pin *wire.CutPin) string {
	switch {
	case pin == nil:
		return fmt.Sprintf("all shards are equally far behind, so the link or the whole standby is too slow (nodes %v)", l.state.ListRemoteNodes())
	case pin.Node == 0:
		return fmt.Sprintf("%s (nodes %v)", pin.Cause, l.state.ListRemoteNodes())
	default:
		return fmt.Sprintf("%s (node %d)", pin.Cause, pin.Node)
	}
}

// stallTimer measures for how long the standby has shown nothing new, although the primary has more.
// A standby that is low on disk space counts as stalled, because its cut advances only while the primary refuses puts.
type stallTimer struct {
	visibleCut uint64
	startTime  time.Duration
	isRunning  bool
}

func (s *stallTimer) update(progress *wire.SiteProgress, isDiskSpaceLow bool, now time.Duration) (stallTime time.Duration) {
	if !s.isRunning || progress.VisibleCut != s.visibleCut && !isDiskSpaceLow {
		s.visibleCut, s.startTime = progress.VisibleCut, now
	}
	s.isRunning = progress.VisibleCut < progress.Watermark || isDiskSpaceLow
	return now - s.startTime
}
