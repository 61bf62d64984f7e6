package reconcile

import (
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// orderGroupsPerDeployment exceeds every result of failover.GetOrderGroup.
const orderGroupsPerDeployment = 1 << 16

// position is an entry's rank in the commit order. One with the timestamp zero is unset, and precedes all others.
type position struct {
	group     int64
	timestamp uint64
}

func getPosition(entry *pb.LostTransaction) position {
	return position{entry.OrderGroup, entry.CommitTimestamp}
}

func (p position) isBefore(other position) bool {
	if p.timestamp == 0 || other.timestamp == 0 {
		return other.timestamp != 0
	}
	return cmp.Or(cmp.Compare(p.group, other.group), cmp.Compare(p.timestamp, other.timestamp)) < 0
}

// isAbandoned reports whether timeline is neither the last of timelines nor one of its ancestors.
func isAbandoned(timelines []*wire.Timeline, timeline uint64) bool {
	_, isAncestor := wire.ListDescendants(timelines, timeline)
	return !isAncestor
}

// getChunkOrigin returns how often chunk has been restored, and its fork in the deployment that lost it.
func getChunkOrigin(chunk *wire.LostChunk) (restoreCount uint32, fork uint64) {
	if chunk.ForkTimestamp != 0 {
		return 0, cmp.Or(chunk.OriginalForkTimestamp, chunk.ForkTimestamp)
	}
	// A release before deployment version 3 has recorded neither field.
	return max(chunk.RestoreCount, 1), chunk.OriginalForkTimestamp
}

// getOrderFork returns the fork by which chunk is ordered. An abandoned timeline follows its parent, even if the fork precedes that.
func getOrderFork(chunk *wire.LostChunk) kv.Timestamp {
	_, fork := getChunkOrigin(chunk)
	return max(kv.Timestamp(fork), kv.Epoch(chunk.ParentEpoch).Timestamp())
}

// recordParentEpoch sets LostChunk.ParentEpoch in those of rows that are from one of abandoned, and whose fork precedes parentEpoch.
func recordParentEpoch(rows []*pb.Mutation, abandoned []*wire.Timeline, parentEpoch kv.Epoch) {
	if parentEpoch == 0 {
		return
	}
	for _, mutation := range rows {
		row := &pb.Row{Key: mutation.Key, Value: mutation.Value}
		chunk, err := decodeChunk(row)
		if err != nil || isMark(row) || !chunk.TimelineAbandoned || getOrderFork(chunk).Epoch() >= parentEpoch {
			continue
		}
		if _, isDescendant := wire.ListDescendants(abandoned, chunk.Timeline); isDescendant {
			chunk.ParentEpoch = uint64(parentEpoch)
			mutation.Value = wire.Marshal(chunk)
		}
	}
}

// lowerForkToCommon makes chunk count every change above common, up to which its history equals the kept one.
// Its order group still depends on the timeline's fork, and the fork stays above zero, which would mean a restore.
func lowerForkToCommon(chunk *wire.LostChunk, common uint64) (isLowered bool) {
	if common = max(common, 1); common >= chunk.ForkTimestamp {
		return false
	}
	_, chunk.OriginalForkTimestamp = getChunkOrigin(chunk)
	chunk.ForkTimestamp = common
	return true
}

// markSecondHistory returns a former primary's batches, with a common timestamp below the fork if that primary was known to have lost history.
// After a revert to above the fork, no rollback marks them, although their commits have not seen those that only the standby had received.
func markSecondHistory(batches []*wire.LostBatch, timelines []*wire.Timeline) []*wire.LostBatch {
	marked := slices.Clone(batches)
	for index, lost := range batches {
		descendants, isAncestor := wire.ListDescendants(timelines, lost.Batch.GetTimeline())
		if !lost.FromStandby && isAncestor && len(descendants) > 0 && descendants[0].FollowsLostHistory && descendants[0].ForkTimestamp > 0 {
			marked[index] = lost.CloneVT()
			marked[index].CommonTimestamp = new(min(getCommonTimestamp(lost), descendants[0].ForkTimestamp-1))
		}
	}
	return marked
}

// mayFollowLostHistory reports whether lowerForkToCommon has changed chunk, or its commit is from an abandoned continuation.
func mayFollowLostHistory(chunk *wire.LostChunk, commitTimestamp uint64) bool {
	_, fork := getChunkOrigin(chunk)
	// An abandoned timeline has later epochs than its parent's continuations.
	isFromParent := kv.Timestamp(commitTimestamp) <= failover.GetParentTimestampLimit(getOrderFork(chunk))
	return chunk.ForkTimestamp != 0 && chunk.ForkTimestamp < fork || chunk.TimelineAbandoned && isFromParent
}

// getCommonTimestamp returns how far the history of lost is known to equal the kept one.
func getCommonTimestamp(lost *wire.LostBatch) uint64 {
	if lost.CommonTimestamp == nil {
		return lost.ForkTimestamp
	}
	return min(lost.ForkTimestamp, *lost.CommonTimestamp)
}

// computeOrderGroup returns the order group of an entry with the given chunks. Each restore moves it before the groups of one more deployment.
func computeOrderGroup(chunks []*wire.LostChunk, commitTimestamp uint64) (group int64) {
	for index, chunk := range chunks {
		restoreCount, _ := getChunkOrigin(chunk)
		chunkGroup := failover.GetOrderGroup(getOrderFork(chunk), kv.Timestamp(commitTimestamp), chunk.TimelineAbandoned) - int64(restoreCount)*orderGroupsPerDeployment
		if index == 0 || chunkGroup < group {
			group = chunkGroup
		}
	}
	return group
}
