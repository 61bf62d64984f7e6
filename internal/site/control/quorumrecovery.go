package control

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

// quorumRecoveryEpochGap skips the ranges that the lost replicas may have reserved: 256 of them.
const quorumRecoveryEpochGap = 256 * sequencer.RangeSize

// ReformGroups reports the groups that have no majority without request.LostNodes
// and, unless this is a dry run, lets the node's replicas recover them.
func (a *Agent) ReformGroups(request *pb.ReformGroupsRequest) (*pb.ReformGroupsResponse, error) {
	if !a.hasState {
		return nil, fmt.Errorf("node %d has an empty disk and has not heard from its site", a.config.Self)
	}
	for _, node := range request.LostNodes {
		if !a.detector.IsPeer(kv.NodeID(node)) && !slices.Contains(a.listUnlistedNodes(), kv.NodeID(node)) {
			return nil, fmt.Errorf("lost node %d is not one of the other nodes of site %q", node, a.state.Site)
		}
	}
	response := a.planRecovery(request.LostNodes)
	if a.state.Mode.Role.IsPrimary() {
		response.Replicas = a.listSurvivingReplicas()
	}
	// A node that is held, or has just started, has heard nobody. The command repeats its order.
	isStarting := a.isHeld() || a.detector.GetClock() < timing.ControlWarmUpTime
	if isStarting && isStandby(a.state) && request.DryRun && !request.EndsStartWait {
		// `node remove` lifts the lag limit after this answer, so it must predict the refusal of a repeated order.
		isLost := func(node kv.NodeID) bool { return slices.Contains(request.LostNodes, uint32(node)) }
		if err := a.checkStandbyRecovery(request, isLost); err != nil {
			return nil, err
		}
	}
	switch err := a.checkRecovery(request, response); {
	case err != nil && !isStarting:
		return nil, err
	case request.DryRun || a.isHeld():
		a.maybeGiveUpObservers(request)
	case err == nil:
		a.maybeGiveUpObservers(request)
		a.startRecoveryOrder(request)
	}
	return response, nil
}

// recordRecoveryRequest reports whether requestID is new. Commands can overlap, so their IDs can alternate. Earlier releases send zero.
func (a *Agent) recordRecoveryRequest(requestID uint64) bool {
	const maxRequestCount = 16
	ids := a.recoveryRequestIDs
	if requestID == 0 || slices.Contains(ids, requestID) {
		return false
	}
	a.recoveryRequestIDs = append(ids[max(len(ids)+1-maxRequestCount, 0):], requestID)
	return true
}

// planRecovery lists the groups that may have no majority without lostNodes. Only their replicas know the
// voters, and they recover no group that has one. So any group whose voters are in doubt is listed.
func (a *Agent) planRecovery(lostNodes []uint32) *pb.ReformGroupsResponse {
	lacksMajority := func(voters []uint32) bool {
		return len(voters) > 0 && len(placement.Subtract(voters, lostNodes)) <= len(voters)/2
	}
	// A survey counts no vote of a restored or empty disk either. A control leader knows which shards have no leader for that reason.
	lacksTrustedMajority := func(voters []uint32) bool {
		return len(voters) > 0 && placement.CountMatchingNodes(voters, func(node kv.NodeID) bool {
			return !slices.Contains(lostNodes, uint32(node)) && !a.restore.HasUncheckedDisk(node)
		}) <= len(voters)/2
	}
	status := a.GetStatus()
	hasControlLeader := status.ControlLeader != 0
	response := &pb.ReformGroupsResponse{ControlGroup: !hasControlLeader || lacksMajority(a.state.Control.Nodes)}
	for shard, group := range a.state.Shards {
		reported := status.Shards[shard]
		switch isLeaderless := hasControlLeader && reported.Leader == 0; {
		case len(placement.Subtract(slices.Concat(group.ListPossibleHosts(), reported.Voters), lostNodes)) == 0:
			response.DestroyedShards = append(response.DestroyedShards, uint32(shard))
		case isLeaderless || lacksMajority(reported.Voters) || reported.Leader == 0 && slices.ContainsFunc(group.ListPossibleVoters(), lacksTrustedMajority):
			response.MinorityShards = append(response.MinorityShards, uint32(shard))
		}
	}
	return response
}

// maybeRecoverQuorum restarts the control group from this replica. Every node has
// the state, so an empty replica will do. A standby needs no order: it has
// issued no epochs, and its cut follows from its shards.
func (a *Agent) maybeRecoverQuorum() {
	hasOrder := a.env.Now() < a.lifecycle.orderExpiry
	if hasOrder && a.lifecycle.mustKeepCut && a.wouldRecoveryEndCut() {
		// The primary's evidence has ended since the order was accepted.
		return
	}
	isAllowed := isStandby(a.state) || hasOrder
	if a.lifecycle.group == nil || !a.lifecycle.group.replica.ShouldRecoverQuorum(isAllowed) {
		return
	}
	a.env.Logger().Warn("re-forming the control group, which has lost its majority")
	replica := a.lifecycle.group.replica
	record := &wire.ControlRecord{FormatVersion: formatVersion, RecoversQuorum: true, State: a.state, ModeVersion: a.state.Mode.Version, MinStateVersion: replica.GetQuorumRecoveryTerm()}
	// A standby needs the mark without an order too: a refill can end at the primary's checkpoint, below the cut that the lost disks have confirmed.
	record.MarksRecovery = !a.knowsConfirmedCut()
	if hasOrder {
		record.GivenUpNodes = a.listGivenUpNodes()
	}
	if a.state.Mode.Role.IsPrimary() {
		record.EpochCeiling = uint64(a.findHighestEpoch() + quorumRecoveryEpochGap)
	} else {
		record.Cut = a.progress.Cut
		if replica.AreLostVotersMajority() && a.env.Now() >= a.recoveryOverrideExpiry {
			a.markCopiedVote(record)
		}
	}
	a.lifecycle.closeGroup()
	a.host.WaitForWrites(func() { a.host.RecoverQuorum(replica, wire.Marshal(record), a.lifecycle.reopenGroup) })
}

// isStandby includes a fenced standby, which has issued no epochs either.
func isStandby(state *wire.SiteState) bool { return state.Mode.Role.IsStandby() }

// mayGroupAdopt reports whether a control group at the state known may continue from newer, which it has not committed.
// A primary's group lacks the epochs that were reserved since, but a split site serves again only on a new timeline.
func mayGroupAdopt(known, newer *wire.SiteState) bool {
	return isStandby(known) && isStandby(newer) || isSplitOnTimelineOf(known, newer) || differsOnlyInRemote(known, newer)
}

func isSplitOnTimelineOf(known, newer *wire.SiteState) bool {
	return newer.IsSplit() && newer.Mode.Timeline == known.Mode.Timeline
}

// maybeProposeAdoptedState brings a group from an old disk up to the state that the site's other nodes have.
func (l *leader) maybeProposeAdoptedState() {
	if known := l.group.machine.State; l.state.Version > known.Version && mayGroupAdopt(known, l.state) && !l.isProposingState {
		l.proposeAdoption(&wire.ControlRecord{RecoversQuorum: true, State: l.state})
	}
}

// maybeRaiseStateVersion lifts a standby's state above the Mode of a shard that has outlived a later state.
// That shard ignores every lower Mode. A grant is below the version of a promotion that this leader has missed.
func (l *leader) maybeRaiseStateVersion() {
	isAhead := func(entry shardEntry) bool { return entry.GetModeVersion() > l.state.Mode.Version }
	switch now := l.env.Now(); {
	case !l.state.Mode.Role.IsStandby() || l.monitor.shards.PendingCount == 0 || !slices.ContainsFunc(l.monitor.table, isAhead):
		l.versionGrant = multiraft.TermGrant{}
	case l.versionGrant.Term != 0 && !l.isProposingState:
		l.isProposingState = l.group.propose(&wire.ControlRecord{State: l.state.CloneSuccessor(), MinStateVersion: l.versionGrant.Term})
		l.versionGrant = multiraft.TermGrant{}
	case now >= l.nextGrantRequest:
		l.nextGrantRequest = now + timing.TermGrantRequestInterval
		l.versionGrant.Request(l.env, kv.ControlGroup, l.state.ListRemoteNodes()...)
	}
}

// findHighestEpoch returns the highest epoch that this node has evidence of.
func (a *Agent) findHighestEpoch() kv.Epoch {
	timestamp := max(a.progress.Watermark, a.link.heartbeat.GetProgress().GetCut())
	for _, report := range a.reporter.reports {
		timestamp = max(timestamp, report.GetResolvedTimestamp())
	}
	return max(kv.Timestamp(timestamp).Epoch(), kv.Epoch(a.lifecycle.group.machine.EpochCeiling), kv.Epoch(a.state.EpochFloor))
}
