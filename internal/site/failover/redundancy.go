package failover

import (
	"cmp"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A promoted site serves only reads until its groups have the replicas that P1 requires: its own
// count, or the old primary's if that is higher. The control leader starts the growth to the latter.

// FindRequiredReplicaCount returns the old primary's replica count that a promoted primary waits for, or that
// a promotion of another site would wait for. It is zero if the site needs only its own count.
func FindRequiredReplicaCount(state *wire.SiteState) uint32 {
	if state.ReadOnlyCause != wire.ReadOnlyCause_READ_ONLY_NONE {
		return 0
	}
	relation, _ := compareHistories(state.Timelines, state.Remote.GetTimelines())
	if state.Mode.Role == wire.Role_ROLE_PRIMARY || state.Mode.Role.IsPrimary() && (relation == same || relation == ancestor) {
		// The site is the latest primary itself.
		return state.RequiredReplicaCount
	}
	if count := max(GetRemoteReplicaCount(state), state.RequiredReplicaCount); count > state.GetEffectiveReplicaCount() {
		return count
	}
	return 0
}

// GetRemoteReplicaCount returns the replica count that the other site has or is growing to, or zero if it is unknown.
func GetRemoteReplicaCount(state *wire.SiteState) uint32 {
	return cmp.Or(state.Remote.GetTargetReplicaCount(), state.Remote.GetReplicaCount(), state.Attachment.GetReplicaCount())
}

// summarizeRedundancy completes the summary of state.
func summarizeRedundancy(state *wire.SiteState, summary *wire.SiteSummary) {
	summary.TargetReplicaCount, summary.AwaitsRedundancy = max(state.ReplicaCount, state.RequiredReplicaCount), state.AwaitsRedundancy
}

// beginRedundancyWait follows the fork of a promotion. requiredCount is from FindRequiredReplicaCount before the fork.
// Waiting before the fork could last forever: a replica is copied from a checkpoint, which needs new timestamps.
func (t *transition) beginRedundancyWait(requiredCount uint32) {
	if !t.state.SiteProcedure.AllowsFewerReplicas {
		state := t.edit()
		state.AwaitsRedundancy, state.RequiredReplicaCount = requiredCount > 0 || t.Redundancy.DeficientGroupCount > 0, requiredCount
	}
}

func (t *transition) endRedundancyWait() {
	state := t.edit()
	state.AwaitsRedundancy, state.RequiredReplicaCount = false, 0
}

// recordRedundancy ends the pause in writes once the groups have their replicas.
func (t *transition) recordRedundancy() {
	if t.state.AwaitsRedundancy && t.Shards.PendingCount == 0 && t.Redundancy.DeficientGroupCount == 0 && t.state.ReplicaCount >= t.state.RequiredReplicaCount {
		t.endRedundancyWait()
	}
}

// allowFewerReplicas applies that option of a repeated request to the running promotion.
func (t *transition) allowFewerReplicas(request *pb.ProcedureRequest) (*wire.SiteState, *pb.Procedure, error) {
	if request.DryRun {
		return nil, &pb.Procedure{Kind: request.Kind, RequestId: request.RequestId, State: pb.Procedure_PLANNED, Message: t.describeFewerReplicas()}, nil
	}
	if !t.state.SiteProcedure.AllowsFewerReplicas {
		t.edit().SiteProcedure.AllowsFewerReplicas = true
		t.endRedundancyWait()
	}
	return t.getResult(), t.state.SiteProcedure, nil
}

// repeatPromotionDuringWait answers a request to a primary whose wait has outlasted its promotion. A fence or a switchover ends that procedure.
func (t *transition) repeatPromotionDuringWait(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if !request.AllowFewerReplicas {
		return nil, fmt.Errorf("site %q is already the primary; %s", t.state.Site, t.describeRedundancyWait())
	}
	t.endRedundancyWait()
	return newSuccess("%s", t.describeFewerReplicas()), nil
}

func (t *transition) describeFewerReplicas() string {
	return fmt.Sprintf("site %q accepts writes without waiting for more replicas", t.state.Site)
}

// AwaitsOperator reports whether the running procedure's wait for an arbiter, the other site or replicas needs a command.
func AwaitsOperator(state *wire.SiteState, observation Observation) bool {
	t := &transition{Observation: observation, state: state}
	if !t.isRunning(pb.ProcedureKind_PROMOTE) {
		return t.isSwitchoverStalled()
	}
	if t.isAwaitingArbiters() {
		return t.areArbitersSilent() && !state.SiteProcedure.AllowsUnreportedLoss
	}
	return state.Mode.Role == wire.Role_ROLE_PRIMARY && state.RequiredReplicaCount > state.ReplicaCount &&
		observation.Shards.PendingCount == 0 && observation.GrowthObstacle != ""
}

// DescribeRedundancyWait returns why a promoted primary serves only reads, or why a standby would after a forced promotion, or "".
func DescribeRedundancyWait(state *wire.SiteState, observation Observation) string {
	return (&transition{Observation: observation, state: state}).describeRedundancyWait()
}

func (t *transition) describeRedundancyWait() string {
	requiredCount := FindRequiredReplicaCount(t.state)
	isWaiting := t.getRole() == wire.Role_ROLE_PRIMARY && t.state.AwaitsRedundancy
	if requiredCount == 0 && !isWaiting {
		return ""
	}
	subject := "after a promotion, the site serves only reads"
	if isWaiting {
		subject = "it serves only reads"
	}
	condition := fmt.Sprintf("it has grown from %d to the old primary's %d replicas per shard", t.state.GetEffectiveReplicaCount(), requiredCount)
	switch {
	case requiredCount > t.state.ReplicaCount && t.GrowthObstacle != "":
		condition += ", which needs `plimsoll node add` or more disk space: " + t.GrowthObstacle
	case isWaiting && len(t.Redundancy.AwaitedNodes) > 0:
		condition = fmt.Sprintf("the replicas of %d groups on nodes %v have caught up (if nodes are gone, run `plimsoll node remove`)",
			t.Redundancy.DeficientGroupCount, t.Redundancy.AwaitedNodes)
	case requiredCount <= t.state.GetEffectiveReplicaCount():
		condition = "its replicas have caught up"
	}
	return fmt.Sprintf("%s until %s; to accept writes at once with fewer copies, run `%s`", subject, condition, wire.FormatFewerReplicasCommand(t.state.Site))
}

func (t *transition) describeRedundancy() string {
	if t.state.ReplicaCount > 1 {
		return ""
	}
	remedy := "run `plimsoll site set-replicas 3`"
	if nodeCount := len(t.state.ListLocalNodes()); nodeCount < 3 {
		remedy = fmt.Sprintf("grow it from %d to 3 nodes with `plimsoll node add`, and then %s", nodeCount, remedy)
	}
	return singleReplicaAdvice + remedy + " before a disk fails"
}
