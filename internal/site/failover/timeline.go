package failover

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// epochGap separates a new timeline's epochs from the highest known reservation.
// An old primary that keeps running would need 1,024 elections or 17 billion
// epochs to close it, and the 48-bit epochs allow 16,384 timelines.
const epochGap kv.Epoch = 1 << 34

// relation is the position of the other site's timeline relative to this site's.
type relation int

const (
	same relation = iota
	ancestor
	descendant
	sibling
)

// compareHistories returns the relation of remote to local, and the timestamp up
// to which they have the same commits.
func compareHistories(local, remote []*wire.Timeline) (relation, kv.Timestamp) {
	commonCount := 0
	for commonCount < min(len(local), len(remote)) && local[commonCount].Id == remote[commonCount].Id {
		commonCount++
	}
	divergence := min(wire.FindLowestFork(local[commonCount:]), wire.FindLowestFork(remote[commonCount:]))
	switch {
	case commonCount == len(local) && commonCount == len(remote):
		return same, divergence
	case commonCount == len(remote):
		return ancestor, divergence
	case commonCount == len(local):
		return descendant, divergence
	default:
		return sibling, divergence
	}
}

// IsInHistory reports whether the last of timelines contains the commit that a
// site on the timeline with the given ID held at timestamp.
func IsInHistory(timelines []*wire.Timeline, id uint64, timestamp kv.Timestamp) bool {
	descendants, isAncestor := wire.ListDescendants(timelines, id)
	return isAncestor && timestamp <= wire.FindLowestFork(descendants)
}

func (t *transition) compareWithRemote() (relation, kv.Timestamp) {
	return compareHistories(t.state.Timelines, t.state.Remote.GetTimelines())
}

// startTimeline makes a drained site the primary of a new timeline that keeps
// everything that is complete on all shards.
func (t *transition) startTimeline(isLossless bool) {
	fork := t.Shards.ResolvedTimestamp
	timeline := &wire.Timeline{Id: max(t.Random(), 1), ForkTimestamp: uint64(fork), Lossless: isLossless, FollowsLostHistory: HasPrimaryLostHistory(t.state)}
	if !isLossless {
		timeline.Tombstones = wire.Timeline_RECORDING
	}
	t.enterTimeline(wire.Role_ROLE_PRIMARY, append(slices.Clone(t.state.Timelines), timeline), fork)
	highest := max(t.EpochCeiling, fork.Epoch(), t.Shards.LastCommit.Epoch(), kv.Epoch(t.state.EpochFloor))
	t.edit().EpochFloor = uint64(highest + epochGap)
}

// followRemote makes a drained site the standby of the other site's timeline.
func (t *transition) followRemote() {
	_, divergence := t.compareWithRemote()
	if t.getRole().IsPrimary() {
		// A site that was restored from old disks may end below the divergence.
		divergence = min(divergence, t.Shards.ResolvedTimestamp)
	}
	if t.isRunning(pb.ProcedureKind_REJOIN) && t.getRole().IsPrimary() && t.Shards.LastCommit == 0 {
		// A site that was initialized again has closed timestamps of the first timeline, but none of its commits.
		divergence = 0
	}
	t.enterTimeline(wire.Role_ROLE_STANDBY, t.state.Remote.Timelines, divergence)
	t.setLimit(wire.LimitState_LIMIT_ENFORCED, "")
}
