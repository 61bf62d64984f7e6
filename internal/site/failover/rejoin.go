package failover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

func (t *transition) startRejoin(request *pb.ProcedureRequest) (*pb.Procedure, error) {
	if err := t.requireLink(); err != nil {
		return nil, TransientError{err}
	}
	relation, divergence := t.compareWithRemote()
	if t.getRole() == wire.Role_ROLE_STANDBY && relation == same {
		return newSuccess("site %q is already the standby", t.state.Site), nil
	}
	if err := t.requireLaterPrimary(); err != nil {
		// The announcement of the new timeline may still be in flight.
		return nil, TransientError{err}
	}
	lostNodes, err := t.listLostNodes(request)
	if err != nil {
		return nil, err
	}
	procedure := t.beginProcedure(pb.ProcedureKind_REJOIN, fmt.Sprintf(
		"site %q moves its commits above timestamp %v to the reconciliation log and becomes the standby", t.state.Site, divergence))
	if t.Shards.PendingCount == 0 && len(t.Shards.Leaderless) == 0 {
		procedure.Message += fmt.Sprintf("; its last commit is at %v", t.Shards.LastCommit)
	}
	procedure.ForkTimestamp = uint64(divergence)
	if relation == sibling && t.getRole().IsPrimary() {
		procedure.LossWindow = t.computeAbandonedWindow()
		procedure.Message += describeAbandonedWindow(procedure.LossWindow)
	}
	if len(lostNodes) > 0 && t.getRole().IsPrimary() {
		t.edit().LostNodes = lostNodes
		procedure.Message += fmt.Sprintf("; it gives up the later commits of the shards that only nodes %v had", lostNodes)
	}
	switch t.getRole() {
	case wire.Role_ROLE_PRIMARY:
		if relation == sibling {
			// This cause ends by itself if the other site rejoins first.
			t.fence(wire.Fence_SIBLING)
		} else {
			t.fence(wire.Fence_SUPERSEDED)
		}
	case wire.Role_ROLE_STANDBY:
		t.setRole(wire.Role_ROLE_FENCED_STANDBY)
	}
	return procedure, nil
}

// computeAbandonedWindow returns the window of the commits that this site has acknowledged on timelines that the other site lacks.
func (t *transition) computeAbandonedWindow() *pb.LossWindow {
	return newOpenWindow(t.state.Timelines[countCommonTimelines(t.state.Timelines, t.state.Remote.Timelines)].StartWallTime)
}

// describeAbandonedWindow returns the end of a rejoin's message. window may be nil.
func describeAbandonedWindow(window *pb.LossWindow) string {
	if window.GetStartUnixMs() == 0 {
		return ""
	}
	return "; every commit on its own timeline, from " + time.UnixMilli(window.StartUnixMs).UTC().Format(time.RFC3339Nano) + " on, is lost"
}

func (t *transition) listLostNodes(request *pb.ProcedureRequest) (lostNodes []uint32, err error) {
	for _, node := range request.Nodes {
		if t.state.FindMember(node.Id).GetSite() != t.state.Site {
			return nil, fmt.Errorf("lost node %d is not a member of site %q", node.Id, t.state.Site)
		}
		lostNodes = append(lostNodes, node.Id)
	}
	return lostNodes, nil
}

// isOnLostNodes reports whether all replicas of group are on nodes that the operator has declared lost.
func (t *transition) isOnLostNodes(group *wire.Placement) bool {
	return len(t.state.LostNodes) > 0 && len(placement.Subtract(group.ListPossibleHosts(), t.state.LostNodes)) == 0
}

// recordDestroyedShards discards the shards of lost nodes. One that has a leader is evidently not lost.
func (t *transition) recordDestroyedShards() {
	for _, shard := range t.Shards.Leaderless {
		if t.isOnLostNodes(t.state.Shards[shard]) && !t.state.IsDestroyed(shard) {
			state := t.edit()
			state.DestroyedShards = append(state.DestroyedShards, uint32(shard))
			slices.Sort(state.DestroyedShards)
		}
	}
}

func (t *transition) requireLaterPrimary() error {
	if relation, _ := t.compareWithRemote(); relation == same || relation == ancestor {
		return fmt.Errorf("site %q has the latest timeline, so there is nothing for it to rejoin", t.state.Site)
	}
	if !t.state.Remote.Role.IsPrimary() {
		return errors.New("the other site is not a primary")
	}
	if t.state.Remote.RejoinId != 0 {
		return errors.New("the other site is rejoining this one: run `plimsoll rejoin` on one site only")
	}
	return nil
}

// maySiblingRejoin reports whether the other site could still start a rejoin of its
// own. If both rolled back, neither might keep a valid copy of a shard.
func (t *transition) maySiblingRejoin() bool {
	relation, _ := t.compareWithRemote()
	return relation == sibling && t.getRole().IsPrimary() && t.state.Remote.KnownRejoinId != t.state.SiteProcedure.Id
}

// awaitsResolvedTimestamp keeps a former primary from forking below the other site's fork while it has commits there.
// Those would count as part of the other site's timeline, which only the shards' histories can tell.
func (t *transition) awaitsResolvedTimestamp() bool {
	_, divergence := t.compareWithRemote()
	canResolve := len(t.state.DestroyedShards) == 0 && !t.Shards.HasStaleBase
	return t.getRole().IsPrimary() && canResolve && t.Shards.ResolvedTimestamp < min(t.Shards.LastCommit, divergence)
}

// mayFollowWithoutReplicas reports whether the site need not wait for its pending shards (O6).
func (t *transition) mayFollowWithoutReplicas() bool {
	if !t.MayDeferForks || t.Shards.PendingCount == 0 {
		return false
	}
	if t.getRole().IsPrimary() {
		// Every shard was drained before the offer, and has shipped its commits up to the fork.
		return t.isHandoverAccepted() && t.Shards.InDoubtCount == 0 && t.Shards.Restored.IsEmpty() && !t.Shards.HasStaleBase
	}
	// Above the fork, the outage logs would have commits that only the replicas can export.
	_, divergence := t.compareWithRemote()
	return t.Cut != 0 && t.Cut <= divergence
}

func (t *transition) advanceRejoin() {
	switch {
	case t.getRole() == wire.Role_ROLE_STANDBY:
		isCaughtUp := t.Cut > kv.Timestamp(t.state.Mode.ForkTimestamp) && t.state.Remote.LimitState != wire.LimitState_LIMIT_CATCHING_UP && !t.IsBehind
		if t.Shards.PendingCount == 0 && isCaughtUp {
			t.finishProcedure(pb.Procedure_SUCCEEDED, "site %q rolled back to timestamp %v, is the standby and has caught up%s",
				t.state.Site, kv.Timestamp(t.state.Mode.ForkTimestamp), describeAbandonedWindow(t.state.SiteProcedure.LossWindow))
		}
	case t.requireLaterPrimary() != nil:
		t.finishProcedure(pb.Procedure_FAILED, "%v", t.requireLaterPrimary())
		if t.getRole() == wire.Role_ROLE_FENCED_STANDBY {
			t.setRole(wire.Role_ROLE_STANDBY)
		}
	case t.isFetchingCommits():
	case !t.maySiblingRejoin() && (t.isDrained() && !t.awaitsResolvedTimestamp() || t.mayRejoinUndrained() || t.mayFollowWithoutReplicas()):
		t.followRemote()
	default:
		t.recordDestroyedShards()
	}
}
