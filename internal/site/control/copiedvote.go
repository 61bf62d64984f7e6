package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// Empty, initialized and restored machines answer under the IDs of predecessors that may only be cut off. So a control group keeps
// its site's vote only if most of the voters that last held it are in the group with their own disks (A8). Otherwise its vote is a copy:
// a standby becomes a new instance, and a primary tells its standby that the vote does not bind the predecessors.
// A group gets a copy in three ways: it is re-formed, it adopts the state of another instance, or most of its voters' disks are restored.

// markCopiedVote makes record, which has a MinStateVersion, give up the vote of its state.
func (n *nodeView) markCopiedVote(record *wire.ControlRecord) {
	switch {
	case !record.State.Allows(version.V5):
	case isStandby(record.State):
		record.NewInstanceId = n.env.Random() | 1
	default:
		record.MarksRecovery = true
	}
}

// isOfOtherInstance reports whether the group has never held the vote of state, which it has from a node outside the group.
func (l *leader) isOfOtherInstance(state *wire.SiteState) bool {
	return state.InstanceId != l.group.machine.State.InstanceId && state.Allows(version.V5)
}

// proposeAdoption replicates record, whose state the group may not have committed.
func (l *leader) proposeAdoption(record *wire.ControlRecord) {
	if l.isOfOtherInstance(record.State) {
		record.MinStateVersion = max(record.MinStateVersion, record.State.Version+lostStateVersionGap)
		l.markCopiedVote(record)
	}
	l.isProposingState = l.group.propose(record)
}

// hasRestoredGroup reports whether most voters of the control group of state are on unchecked restored disks.
func (n *nodeView) hasRestoredGroup(state *wire.SiteState) bool {
	return state.Allows(version.V5) && n.restore.IsRestoredShard(state.Control)
}

// isUnlistedRestoredVoter reports whether this node's restored disk is the only voter of a standby's control group, as after a re-formation,
// and the placement lacks that set of voters. hasRestoredGroup counts the placed nodes, so it takes that whole quorum for a minority.
func (n *nodeView) isUnlistedRestoredVoter(g *group) bool {
	isSelf := func(voters []uint32) bool { return slices.Equal(voters, []uint32{uint32(n.config.Self)}) }
	return n.restore.IsMarked() && isStandby(n.state) && n.state.Allows(version.V5) &&
		len(g.replica.AppliedPosition().Voters) == 1 && !slices.ContainsFunc(n.state.Control.ListPossibleVoters(), isSelf)
}

// hasUnrecordedRestore reports whether l has started as such a voter, and state does not record that yet.
func (l *leader) hasUnrecordedRestore(state *wire.SiteState) bool {
	return l.isRestoredSoleVoter && l.restore.IsMarked() && isStandby(state) && !slices.Contains(state.InstanceProcessIds, l.settings.ProcessId)
}

// needsNewInstance reports whether state has a standby's vote, and the instance ID that its restored disks were copied with.
// A copy of a former primary has that vote as soon as it learns that the other site has taken over.
func (l *leader) needsNewInstance(state *wire.SiteState) bool {
	if l.hasUnrecordedRestore(state) {
		return true
	}
	hasStandbyVote := isStandby(state) || !arbiter.IsHolder(state) && !state.Remote.GetRole().IsStandby()
	return hasStandbyVote && l.hasRestoredGroup(state) && !failover.IsRestoreWaived(state.InstanceProcessIds, l.restore.ListRestoredProcessIDs())
}

// hasCopiedVote returns the value for state.HasCopiedVote.
func (n *nodeView) hasCopiedVote(state *wire.SiteState) bool {
	isPending := state.Fence != nil || isStandby(state) && !arbiter.AreSitesArbiters(state) ||
		!isStandby(state) && !n.restore.FindRestoredGroups(state).IsEmpty() && !failover.IsRestoreWaived(state.WaivedProcessIds, n.restore.ListRestoredProcessIDs())
	return n.hasRestoredGroup(state) || state.HasCopiedVote && isPending
}

// mayUseVote is false until the group has replicated that its vote is a copy. The leader sends nothing to the other arbiters meanwhile.
func (l *leader) mayUseVote() bool {
	return l.isUnvouched || !l.isOfOtherInstance(l.state) && !l.needsNewInstance(l.state)
}

// maybeProposeVoteChange does not wait for another cause of a new state.
func (l *leader) maybeProposeVoteChange() {
	isOutdated := l.needsNewInstance(l.state) || l.state.HasCopiedVote && !l.hasCopiedVote(l.state)
	if isOutdated && !l.isProposingState {
		l.proposeState(l.state.CloneSuccessor())
	}
}

// recordRestoredVote precedes the proposal of next, so a restored group casts no vote that passes for that of its originals.
func (l *leader) recordRestoredVote(next *wire.SiteState) {
	if l.hasUnrecordedRestore(next) {
		// The original may have confirmed later cuts without any other node.
		next.HasRecoveredControlGroup = true
	}
	if l.needsNewInstance(next) {
		arbiter.ReplaceInstance(next, l.env.Random()|1)
		next.InstanceProcessIds = l.restore.ListRestoredProcessIDs()
	}
	next.HasCopiedVote = l.hasCopiedVote(next)
}
