package control

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// countUnreadyRefillSources returns a primary's CrossSiteHeartbeat.UnreadyGroupCount.
// It is positive if a shard has no leader in the current Mode, or is on unchecked restored disks.
func (l *leader) countUnreadyRefillSources() uint32 {
	shards := &l.monitor.shards
	return uint32(max(shards.PendingCount, len(shards.Leaderless), shards.Restored.ShardCount))
}

// canPrimaryRefill reports whether a standby's current cross-site heartbeat is from a primary that can refill every shard.
func (l *leader) canPrimaryRefill() bool {
	summary, _ := l.link.getCurrentSummary(l.state, l.env.Now())
	heartbeat := l.link.heartbeat
	return summary.GetRole() == wire.Role_ROLE_PRIMARY && summary.Detachment == nil &&
		heartbeat.UnreadyGroupCount == 0 && len(heartbeat.Progress.GetDivergedShards()) == 0
}

// checkRefillSource returns an error if next, the result of request, gives up disks that a standby's shard needs while the primary cannot refill it.
func (l *leader) checkRefillSource(next *wire.SiteState, request *pb.ProcedureRequest, mayWait bool) error {
	lostNodes := next.GetMembershipTarget().GetLost()
	if request.Force || !isStandby(l.state) || len(placement.Subtract(lostNodes, l.state.MembershipTarget.GetLost())) == 0 || l.canPrimaryRefill() {
		return nil
	}
	// The disks that `rejoin --lost` has named are given up already.
	intactNodes := placement.Subtract(lostNodes, l.state.LostNodes)
	for shard := range l.state.Shards {
		if !l.getMembershipView().MayNeedNodesForMajority(shard, intactNodes) {
			continue
		}
		err := fmt.Errorf("nodes %v are down and may hold the only copy of commits of shard %d, and the primary cannot refill it: "+
			"start the nodes or repair the primary and repeat the command, or pass --force to give those commits up", intactNodes, shard)
		if mayWait {
			// Either site may be electing a leader.
			return failover.NewTransientError(err)
		}
		return err
	}
	return nil
}
