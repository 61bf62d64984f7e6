package failover

import (
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// leaderlessHintDelay keeps the advice about lost disks out of a rejoin that only waits for elections.
const leaderlessHintDelay = 2 * time.Second

// DescribeStep returns what the running site procedure is waiting for.
func DescribeStep(state *wire.SiteState, observation Observation) string {
	return (&transition{Observation: observation, state: state}).describeStep()
}

func (t *transition) describeStep() string {
	switch cause := t.state.Fence.GetCause(); {
	case t.isRunning(pb.ProcedureKind_REJOIN) && t.ProcedureTime >= leaderlessHintDelay && t.Shards.PendingCount > 0 && len(t.Shards.Leaderless) > 0:
		remedy := "run `plimsoll rejoin --lost` or, for a shard that has a replica left, `plimsoll node recover`"
		if t.getRole().IsStandby() {
			remedy = "start their nodes with empty disks, or run `plimsoll node remove`"
		}
		return fmt.Sprintf("waiting for %d shards without a leader, shard %d among them; if their disks are lost, %s",
			len(t.Shards.Leaderless), t.Shards.Leaderless[0], remedy)
	case t.isRunning(pb.ProcedureKind_PROMOTE) && t.getRole() == wire.Role_ROLE_PRIMARY && t.state.AwaitsRedundancy && t.Shards.PendingCount == 0:
		return fmt.Sprintf("site %q is the primary from timestamp %v; %s; %s",
			t.state.Site, kv.Timestamp(t.state.Mode.ForkTimestamp), describeLoss(t.state.SiteProcedure.LossWindow), t.describeRedundancyWait())
	case t.isSwitchoverStalled():
		return fmt.Sprintf("site %[1]q has won the primary role, and refuses writes at the lag limit until site %[2]q follows it: "+
			"see `plimsoll status`, or run `plimsoll standby suspend --site %[1]s`; if that site is lost, run `plimsoll promote --force --site %[2]s`", t.state.GetOtherSiteName(), t.state.Site)
	case t.Shards.PendingCount > 0:
		return fmt.Sprintf("waiting for %d shards to change their role, shard %d among them", t.Shards.PendingCount, t.Shards.FirstPending)
	case t.isAwaitingArbiters():
		return t.describeArbiterWait()
	case t.isRunning(pb.ProcedureKind_PROMOTE) && t.awaitsRevocation():
		return "waiting until both other arbiters have stopped granting leases to the given-up nodes"
	case t.isFetchingCommits():
		return errFetchingCommits.Error()
	case t.state.Fence != nil && t.Shards.InDoubtCount > 0:
		return fmt.Sprintf("resolving %d transactions in doubt", t.Shards.InDoubtCount)
	case t.isRunning(pb.ProcedureKind_REJOIN) && t.maySiblingRejoin():
		return "waiting for the other site to confirm that it stays a primary"
	case cause == wire.Fence_SWITCHOVER:
		return fmt.Sprintf("waiting for the standby to confirm the last commit, at timestamp %v (its cut is %v)", t.Shards.LastCommit, t.Cut)
	case cause == wire.Fence_HANDOVER && t.LinkSilence >= timing.LinkTimeout:
		return "the link has failed, and the other site may have taken over; " + describeHandoverRemedy(t.state)
	case cause == wire.Fence_HANDOVER:
		return "waiting for the other site to take over"
	case t.isRunning(pb.ProcedureKind_PROMOTE) && t.getRole() == wire.Role_ROLE_STANDBY:
		return "asking the old primary to fence itself"
	case t.isRunning(pb.ProcedureKind_SWITCHOVER) && t.getRole().IsStandby() && t.Redundancy.DeficientGroupCount > 0:
		return fmt.Sprintf("waiting for the replicas of %d groups on nodes %v", t.Redundancy.DeficientGroupCount, t.Redundancy.AwaitedNodes)
	case t.state.LeaseWaitMs != 0:
		return t.describeLeaseWait()
	case t.Shards.FetchingCount > 0:
		return fmt.Sprintf("%d of %d shards are fetching the rows that differ", t.Shards.FetchingCount, len(t.state.Shards))
	case t.getRole() == wire.Role_ROLE_STANDBY:
		return fmt.Sprintf("catching up from timestamp %v: the cut is %v", kv.Timestamp(t.state.Mode.ForkTimestamp), t.Cut)
	case t.getRole() == wire.Role_ROLE_PRIMARY:
		return "waiting for the other site to follow"
	default:
		return fmt.Sprintf("waiting for shard %d, which is at timestamp %v", t.Shards.SlowestShard, t.Shards.ResolvedTimestamp)
	}
}
