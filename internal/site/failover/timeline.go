package failover

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// epochGap separates a new timeline's epochs from the highest known reservation.
// An old primary that keeps running would need 1,024 elections or 17 billion
// epochs to close it, and the 48-bit epochs allow about 10,000 timelines.
const epochGap = kv.TimelineEpochGap

// epochStripeSize divides the epochs into stripes that alternate between the sites. A timeline starts
// with one of its site's, so sibling timelines issue different epochs, and an ID belongs to one of them.
const epochStripeSize = epochGap / 2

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
	commonCount := countCommonTimelines(local, remote)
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

func countCommonTimelines(local, remote []*wire.Timeline) (count int) {
	for count < min(len(local), len(remote)) && local[count].Id == remote[count].Id {
		count++
	}
	return count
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
	timeline.StartWallTime, timeline.IsRollback = t.WallTime.UnixNano(), t.state.Fence.FollowsRecovery()
	timeline.KeepsAllCommits = t.state.Fence.GetDrained() && !timeline.IsRollback && !timeline.FollowsLostHistory
	t.waiveRestoreChecks()
	// A standby that takes a handover has the last commit, even if it has re-formed its control group since the offer.
	t.edit().HasRecoveredControlGroup = false
	if !isLossless {
		timeline.Tombstones = wire.Timeline_RECORDING
	}
	timeline.HasRangeTombstones = t.state.Allows(version.V5)
	if t.getRole().IsStandby() {
		t.endUnconfirmedRecordings(isLossless)
	}
	t.enterTimeline(wire.Role_ROLE_PRIMARY, append(slices.Clone(t.state.Timelines), timeline), fork)
	highest := max(t.EpochCeiling, fork.Epoch(), t.Shards.LastCommit.Epoch(), kv.Epoch(t.state.EpochFloor))
	t.assignFirstEpoch(highest)
}

// assignFirstEpoch starts the current timeline above highest and above all of its ancestors. A standby
// may have received no timestamp of those, and their primary's reservations do not survive its restart.
func (t *transition) assignFirstEpoch(highest kv.Epoch) {
	for _, timeline := range wire.IncludeInheritedTimelines(t.state.Timelines) {
		highest = max(highest, kv.Epoch(timeline.FirstEpoch), kv.Timestamp(timeline.ForkTimestamp).Epoch())
		for _, continuation := range timeline.Continuations {
			highest = max(highest, kv.Timestamp(continuation.StartTimestamp).Epoch())
		}
	}
	first := uint64(t.findOwnStripe(highest + epochGap))
	t.editCurrentTimeline().FirstEpoch, t.edit().EpochFloor = first, first
}

// findOwnStripe returns the start of the site's first stripe above epoch. The site whose name sorts first has the even ones.
func (t *transition) findOwnStripe(epoch kv.Epoch) kv.Epoch {
	stripe := epoch/epochStripeSize + 1
	hasOddStripes := slices.ContainsFunc(t.state.Members, func(member *wire.Member) bool { return member.Site < t.state.Site })
	if hasOddStripes != (stripe%2 == 1) {
		stripe++
	}
	return stripe * epochStripeSize
}

// followRemote makes a drained site the standby of the other site's timeline.
func (t *transition) followRemote() {
	_, divergence := t.compareWithRemote()
	if t.getRole().IsPrimary() && !t.mayFollowWithoutReplicas() {
		// A site that was restored from old disks may end below the divergence.
		divergence = min(divergence, t.Shards.ResolvedTimestamp)
	}
	if t.isRunning(pb.ProcedureKind_REJOIN) && t.getRole().IsPrimary() && t.Shards.LastCommit == 0 {
		// A site that was initialized again has closed timestamps of the first timeline, but none of its commits.
		divergence = 0
	}
	// A shard labels its lost commits with the last of these. See FindOriginTimeline.
	commonCount := countCommonTimelines(t.state.Timelines, t.state.Remote.Timelines)
	common, abandoned := t.state.Timelines[:commonCount], t.state.Timelines[commonCount:]
	if lacksLastContinuation(t.state.Remote.Timelines, common) || len(abandoned) > 0 && beginsAbove(common, divergence) {
		t.edit().AbandonedTimelines = t.state.Timelines[commonCount-1:]
	} else if len(abandoned) > 1 {
		t.edit().AbandonedTimelines = abandoned
	}
	t.enterTimeline(wire.Role_ROLE_STANDBY, t.state.Remote.Timelines, divergence)
	t.setLimit(wire.LimitState_LIMIT_ENFORCED, "")
}
