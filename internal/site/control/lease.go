package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// A read lease is granted only by a node that every promotion involves, so that the promoting leader can bound the time of
// the last grant: the control leader, after a majority has confirmed its term, or a node without which some group has no majority.
// The latter keeps the primary's reads going while the standby has no control leader.

// maxPendingGrantCount bounds the requests that wait for a round of leadership confirmation.
const maxPendingGrantCount = 64

// leaseTimes has a node's times for the read lease. Zero, the start of the process, follows whatever an earlier process did.
type leaseTimes struct {
	lastGrant time.Duration
	// waitStart is when the node learned of the wait in wire.SiteState.LeaseWaitMs.
	waitStart time.Duration
}

// leaseExchange is the part of the read lease that lasts for one leadership.
type leaseExchange struct {
	nextRequest time.Duration
	// grantedEpoch is wire.SiteProgress.LeaseEpoch.
	grantedEpoch uint64
	// These times end failover.Arbiters.HasRecentGrant and IsRequestPending.
	grantRecentUntil, requestPendingUntil time.Duration
	witness                               witnessExchange
	probe                                 leaseProbe
	// pendingGrants are in the order of their rounds.
	pendingGrants []pendingGrant
	// lastReportedGrant is the latest leaseTimes.lastGrant of the nodes that have reported shards, on this node's clock.
	lastReportedGrant time.Duration
}

type pendingGrant struct {
	request *wire.LeaseRequest
	from    kv.NodeID
	round   uint64
}

func (l *leader) maybeRequestLease() {
	now, state := l.env.Now(), l.state
	l.updateLeaseProbe()
	if now < l.leases.nextRequest || state.Mode.Role != wire.Role_ROLE_PRIMARY || !state.UsesReadLease() {
		return
	}
	l.leases.nextRequest = now.Truncate(timing.LeaseRequestInterval) + timing.LeaseRequestInterval
	isAlone := arbiter.IsPrimaryAlone(state, l.nodes.Live)
	if l.leases.grantedEpoch == 0 && (isAlone || l.link.getSilence(now) < timing.LinkTimeout) {
		// Reads may be waiting, after a switchover for example.
		l.leases.nextRequest = now + timing.LeaseRequestInterval/4
	}
	request := &wire.LeaseRequest{Timeline: state.Mode.Timeline, Term: l.term, Epoch: l.getLeaseEpoch(), Vote: arbiter.GetVote(state.Arbitration)}
	if isAlone {
		l.leases.grantedEpoch = request.Epoch
	}
	if count := len(state.Timelines); count > 1 && state.Timelines[count-1].Lossless {
		request.HandoverTimeline = state.Timelines[count-2].Id
	}
	for _, node := range state.ListRemoteNodes() {
		l.env.Send(node, request)
	}
}

func (l *leader) updateLeaseProbe() {
	var nextEpoch kv.Epoch
	if l.state.Mode.Role == wire.Role_ROLE_PRIMARY {
		nextEpoch = l.sequencer.GetNextEpoch()
	}
	l.leases.probe.update(l.leases.grantedEpoch, uint64(nextEpoch), l.env.Now())
}

func (l *leader) receiveLeaseGrant(from kv.NodeID, grant *wire.LeaseGrant) {
	state, request := l.state, grant.Request
	isAttached := state.FindMember(uint32(from)) != nil && grant.InstanceId == state.Attachment.GetInstanceId()
	// A node with an older summary may have missed a change that lets its site be promoted without it.
	isCurrent := grant.SummaryVersion >= state.Remote.GetVersion()
	if isAttached && isCurrent && arbiter.AreSitesArbiters(state) && request.GetTimeline() == state.Mode.Timeline && request.Term == l.term {
		l.recordGrant(request.Epoch)
	}
}

// getLeaseEpoch returns wire.LeaseRequest.Epoch.
func (l *leader) getLeaseEpoch() uint64 { return uint64(l.sequencer.GetNextEpoch() - 1) }

func (l *leader) recordGrant(epoch uint64) {
	l.leases.grantRecentUntil = l.env.Now() + timing.LinkTimeout
	if epoch > l.leases.grantedEpoch {
		l.leases.grantedEpoch, l.isStale = epoch, true
	}
}

func (a *Agent) receiveLeaseRequest(from kv.NodeID, request *wire.LeaseRequest) {
	switch l := a.leader; {
	case !a.hasState || !failover.MayGrantLease(a.state, request):
	case a.isNeededForPromotion():
		a.grantLease(from, request)
	case l != nil && len(l.leases.pendingGrants) < maxPendingGrantCount:
		l.leases.pendingGrants = append(l.leases.pendingGrants, pendingGrant{request, from, l.group.replica.ConfirmLeadership()})
	}
}

// isNeededForPromotion reports whether this node has the only replica of a shard, or one of two of the control group.
// It then adopts the state of any promotion before that starts a timeline.
func (a *Agent) isNeededForPromotion() bool {
	// The original of a restored or replaced disk may take part in a promotion instead.
	if a.restore.HasUncheckedDisk(a.config.Self) {
		return false
	}
	self := uint32(a.config.Self)
	if g, nodes := a.lifecycle.group, a.state.Control.Nodes; g != nil && len(nodes) <= 2 && slices.Contains(nodes, self) {
		if voters := g.replica.AppliedPosition().Voters; len(voters) <= 2 && slices.Contains(voters, g.replica.ID()) {
			return true
		}
	}
	return a.hasOnlyReplica(a.config.Self)
}

func (n *nodeView) hasOnlyReplica(node kv.NodeID) bool {
	return slices.ContainsFunc(n.state.Shards, func(shard *wire.Placement) bool { return isOnlyReplicaOn(shard, node) })
}

func isOnlyReplicaOn(shard *wire.Placement, node kv.NodeID) bool {
	return len(shard.Nodes) == 1 && shard.Nodes[0] == uint32(node) && len(shard.PreviousVoters) == 0
}

func (l *leader) sendConfirmedGrants() {
	for grants := &l.leases.pendingGrants; len(*grants) > 0 && (*grants)[0].round <= l.group.replica.ConfirmedRound(); *grants = (*grants)[1:] {
		if grant := (*grants)[0]; failover.MayGrantLease(l.state, grant.request) {
			l.grantLease(grant.from, grant.request)
		}
	}
}

func (n *nodeView) grantLease(to kv.NodeID, request *wire.LeaseRequest) {
	n.leaseTimes.lastGrant = n.env.Now()
	n.env.Send(to, &wire.LeaseGrant{Request: request, InstanceId: n.state.InstanceId, SummaryVersion: n.state.SummaryVersion})
}

// recordImpliedGrant counts each new record of the other site as a grant. Until then that site may
// have got leases from itself or from an earlier witness, of which the new record tells a promotion nothing.
func (n *nodeView) recordImpliedGrant(previous *wire.SiteState) {
	isNewHere := arbiter.Compare(n.state.GetArbiterRecord(), previous.GetArbiterRecord()) != 0
	isNewThere := arbiter.Compare(n.state.Remote.GetVote().GetRecord(), previous.Remote.GetVote().GetRecord()) != 0
	if !arbiter.IsHolder(n.state) && (isNewHere || isNewThere) {
		n.leaseTimes.lastGrant = n.env.Now()
	}
}

// recordGrantAge takes wire.NodeReports.LeaseGrantAgeMs.
func (l *leader) recordGrantAge(milliseconds uint64) {
	l.leases.lastReportedGrant = max(l.leases.lastReportedGrant, l.env.Now()-time.Duration(milliseconds)*time.Millisecond)
}

// getLeaseGrantAge returns failover.Observation.LeaseGrantAge. An earlier leader's requests precede this leadership.
func (l *leader) getLeaseGrantAge() time.Duration {
	if nodes := l.state.Control.Nodes; len(nodes) <= 2 {
		for _, node := range placement.ToNodeIDs(nodes) {
			if node != l.config.Self && !slices.ContainsFunc(l.monitor.table, func(entry shardEntry) bool { return entry.leader == node }) {
				// That node grants by itself, and sends no reports.
				return 0
			}
		}
	}
	return l.env.Now() - max(l.startedAt, l.leaseTimes.lastGrant, l.leases.lastReportedGrant)
}
