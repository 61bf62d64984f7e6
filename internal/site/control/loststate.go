package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A node that was not rolled back can have a committed state that the control group has lost. Nodes ignore every
// version below it, and the group ignores its successors. So the group continues one of the two states, above both versions.

// maybeOutrankLostState proposes that state. A deposed leader sees newer states too, but cannot commit.
func (l *leader) maybeOutrankLostState() {
	known, lost := l.group.machine.State, l.state
	if l.unadoptedState.GetVersion() > lost.Version {
		lost = l.unadoptedState
	}
	if lost.Version <= known.Version || l.isProposingState || lost == l.state && mayGroupAdopt(known, lost) {
		return
	}
	keepsKnown := isPreferredOver(known, lost)
	if !l.hasMostVotersOf(lost) && (!keepsKnown || !hasFinalFence(known)) {
		// The state belongs to a second majority, which may be running.
		return
	}
	record := &wire.ControlRecord{RecoversQuorum: true, State: lost, MinStateVersion: lost.Version + lostStateVersionGap}
	if keepsKnown {
		record.State = known.CloneSuccessor()
	}
	if record.State.Mode.Role.IsPrimary() {
		// The group has also lost the epoch ranges that were reserved since.
		ceiling := max(kv.Epoch(max(l.group.machine.EpochCeiling, record.State.EpochFloor)), kv.Timestamp(l.progress.Watermark).Epoch()) + quorumRecoveryEpochGap
		record.EpochCeiling = uint64(ceiling)
		l.sequencer.RaiseFloor(ceiling)
	}
	l.env.Logger().Warn("the control group lacks a committed state", "group_version", known.Version, "state_version", lost.Version, "keeps_group_state", keepsKnown)
	l.proposeAdoption(record)
}

// isPreferredOver reports whether known has a timeline or a fence that continuing from lost would undo.
func isPreferredOver(known, lost *wire.SiteState) bool {
	if timeline := known.Mode.Timeline; timeline != lost.Mode.Timeline {
		return !slices.ContainsFunc(slices.Concat(lost.Timelines, lost.AbandonedTimelines), func(other *wire.Timeline) bool { return other.Id == timeline })
	}
	// Only a switchover's fence is one that the site may lift without the other site.
	return hasFinalFence(known) || known.Fence != nil && known.Fence.Cause != wire.Fence_SWITCHOVER && lost.Fence == nil
}

// hasFinalFence reports whether state has a fence that ends only with a new timeline.
func hasFinalFence(state *wire.SiteState) bool {
	return state.Fence.GetCause() == wire.Fence_SUPERSEDED || state.Fence.GetCause() == wire.Fence_LOST_HISTORY
}

// hasMostVotersOf reports whether the group shares most of its voters with the control group of state, and the reverse.
func (l *leader) hasMostVotersOf(state *wire.SiteState) bool {
	count, voters := 0, l.group.replica.AppliedPosition().Voters
	for _, voter := range voters {
		if slices.Contains(state.Control.Nodes, uint32(kv.NodeOfReplica(voter))) {
			count++
		}
	}
	return count > max(len(state.Control.Nodes), len(voters))/2
}
