package failover

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary that serves although it may have lost commits lacks their outcomes. It would commit a repeated request again, and
// Resolve would deny the first commit. No skip of epochs prevents that, because two restores of one copy skip to the same ones.
// So every such discontinuity starts a wire.Continuation, whose random ID no earlier transaction ID names.
//
// A continuation has no fork, so the shards still compare their history with the standby's, and fence the site if it differs (H2).

// continueTimeline must be part of the state that lets the site serve.
func (t *transition) continueTimeline() {
	// The copy of the control group may be older than that of a shard.
	epoch := max(t.NextEpoch, t.EpochCeiling, t.Shards.LastCommit.Epoch(), kv.Epoch(max(t.state.EpochFloor, t.state.RestoredEpoch)))
	t.edit().RestoredEpoch = uint64(epoch)
	continuation := &wire.Continuation{StartTimestamp: uint64((epoch + 1).Timestamp() - 1)}
	if t.state.Allows(version.V5) {
		continuation.KeptTimestamp = t.Shards.RestoredUpTo
	}
	t.appendContinuation(continuation)
}

// continueFirstTimeline runs when a new primary starts to serve. The first timeline derives from the deployment ID, so
// it is the same after another `init`. isStandbyEmpty means that no other site has a commit from before that.
func (t *transition) continueFirstTimeline(isStandbyEmpty bool) {
	if len(t.state.ListClientTimelines()) == 1 {
		t.appendContinuation(&wire.Continuation{IsConfirmed: isStandbyEmpty})
	}
}

func (t *transition) appendContinuation(continuation *wire.Continuation) {
	continuation.Id = max(t.Random(), 1)
	timeline := t.editCurrentTimeline()
	timeline.Continuations = append(timeline.Continuations, continuation)
}

// editCurrentTimeline copies the timeline, which the state may share with the other site's summary.
func (t *transition) editCurrentTimeline() *wire.Timeline {
	state, last := t.edit(), len(t.state.Timelines)-1
	state.Timelines = append(state.Timelines[:last:last], state.Timelines[last].CloneVT())
	return state.Timelines[last]
}

// AwaitsContinuation reports whether restored disks, with the given processes, must not serve yet even if the standby has checked them.
func AwaitsContinuation(state *wire.SiteState, shards Shards, restoredProcessIDs []uint64) bool {
	return !shards.Restored.IsEmpty() && state.Mode.Role.IsPrimary() &&
		!IsRestoreWaived(state.WaivedProcessIds, restoredProcessIDs)
}

// advanceContinuation starts a continuation for checked disks, and passes the primary's continuations to its standby.
func (t *transition) advanceContinuation() {
	if t.getRole().IsStandby() {
		t.adoptContinuations()
		return
	}
	if !t.hasCommonHistory() || t.mayHaveRunningOriginals() {
		return
	}
	if AwaitsContinuation(t.state, t.Shards, t.Nodes.RestoredProcessIDs) {
		// The standby proves only that the disks have its own commits, and it may have lacked later ones.
		t.acceptRestoredDisks()
	}
	if last := wire.GetLastContinuation(t.state.Timelines); last != nil && !last.IsConfirmed {
		t.editCurrentTimeline()
		wire.GetLastContinuation(t.state.Timelines).IsConfirmed = true
	}
}

// hasCommonHistory reports whether the standby answers, and has found nothing that this primary lacks.
func (t *transition) hasCommonHistory() bool {
	return t.requireLink() == nil && t.Shards.Histories.IsCommon() && t.Shards.Restore.IsWhole() && !t.hasLostHistory()
}

// adoptContinuations leaves a standby with another history on its own timeline, and so does a primary that has lost continuations.
func (t *transition) adoptContinuations() {
	remote := t.state.Remote.GetTimelines()
	last := wire.GetLastContinuation(remote)
	if !last.GetIsConfirmed() || last.Id == t.state.GetClientTimeline() || !t.state.Remote.Role.IsPrimary() || t.isDetached() {
		return
	}
	if relation, _ := t.compareWithRemote(); relation == same && !slices.Contains(t.state.ListClientTimelines(), last.Id) {
		t.editCurrentTimeline().Continuations = remote[len(remote)-1].Continuations
	}
}
