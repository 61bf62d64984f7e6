package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
)

const maxRecoveryPageBytes = 1 << 20

// recoveryFetcher reads the commits that a recovered shard lacks below the standby's cut from that
// site's change history, one page at a time, and appends them to the log (H7). Before a rejoin,
// that decides the prepares of live transactions, which would otherwise be exported.
type recoveryFetcher struct {
	*leader
	// feedID is zero before the first request.
	feedID uint64
	// source has answered the last request. If it is zero, all of the standby's nodes are asked.
	source                    kv.NodeID
	nextRequest, lastProgress time.Duration
	// proposedUpTo is the end of the last page that this leader has appended.
	proposedUpTo uint64
	// isExpired means that, since lastProgress, a replica has answered that its log lacks the next commits.
	isExpired bool
}

// getMissingInterval returns the end of the shard's history and the standby's cut, or nil if there is nothing to fetch.
func (f *recoveryFetcher) getMissingInterval() (start *wire.History, cut uint64) {
	if start = f.state.GetFetchStart(); start == nil {
		return nil, 0
	}
	if _, cut = f.site.GetFetchTarget(); start.End >= cut || !f.isInRole(wire.Role_ROLE_FENCED_PRIMARY) || f.mode.Timeline != f.site.Mode.Timeline {
		return nil, 0
	}
	return start, cut
}

func (f *recoveryFetcher) tick() {
	start, cut := f.getMissingInterval()
	now, isFull := f.env.Now(), f.state.GetFetchedBytes() >= f.budgets.backlogBytes/f.budgets.replicaCount
	if start == nil {
		return
	}
	if f.feedID == 0 {
		f.feedID, f.lastProgress = f.env.Random()|1, now
	}
	if now < f.nextRequest || start.End < f.proposedUpTo || isFull {
		return
	}
	timeline, _ := f.site.GetFetchTarget()
	request := &wire.FetchChanges{
		Shard: uint32(f.shard), FeedId: f.feedID, Timeline: timeline, After: start.End, UpTo: cut, IsUnconfirmed: true,
		MaxBytes: maxRecoveryPageBytes, AcceptsLargeCommit: true, Filter: &wire.ChangeFilter{IsForRecovery: true},
	}
	for _, node := range f.site.remoteNodes {
		if f.source == 0 || f.source == node {
			f.env.Send(node, request)
		}
	}
	f.source, f.nextRequest = 0, now+timing.RecoveryFetchInterval
}

func (f *recoveryFetcher) receiveChanges(from kv.NodeID, reply *wire.RecoveryChanges) {
	start, _ := f.getMissingInterval()
	changes := reply.Changes
	if start == nil || changes.GetFeedId() != f.feedID || changes.GetAfter() != start.End || start.End < f.proposedUpTo {
		return
	}
	isContinuation := changes.GetStatus() == wire.Changes_FOUND && changes.UpTo > start.End && incarnation.Compare(start, reply.History) == incarnation.Prefix
	if isContinuation {
		f.appendRecords().AddChangeBatch(f.newFetchedBatch(reply))
		f.proposedUpTo = changes.UpTo
	}
	if isContinuation || changes.GetStatus() == wire.Changes_PENDING {
		f.source, f.nextRequest, f.lastProgress, f.isExpired = from, 0, f.env.Now(), false
	} else if changes.GetStatus() == wire.Changes_EXPIRED {
		f.isExpired = true
	}
}

func (f *recoveryFetcher) newFetchedBatch(reply *wire.RecoveryChanges) *wire.ChangeBatch {
	changes := reply.Changes
	batch := &wire.ChangeBatch{Timeline: f.mode.Timeline, After: changes.After, UpTo: changes.UpTo, History: reply.History}
	batch.EarliestWallTime = f.state.GetEarliestWallTime(kv.Timestamp(changes.After))
	if len(changes.Commits) > 0 {
		batch.Commits = f.scratch.Compress(nil, changes.Commits)
	}
	last := min(len(changes.SampleTimestamps), len(changes.SampleWallTimes)) - 1
	if batch.WallTime = batch.EarliestWallTime; last >= 0 {
		batch.WallTime = changes.SampleWallTimes[last]
	}
	for index := range last {
		batch.SampleTimestampOffsets = append(batch.SampleTimestampOffsets, changes.UpTo-changes.SampleTimestamps[index])
		batch.SampleWallTimeOffsets = append(batch.SampleWallTimeOffsets, batch.WallTime-changes.SampleWallTimes[index])
	}
	return batch
}

// hasFailed reports whether the shard cannot take commits, or has received none for timing.RecoveryFetchTimeout. The requests continue.
func (f *recoveryFetcher) hasFailed() bool {
	recovered, _ := f.state.GetRecoveredTimestamp()
	timeout := timing.RecoveryFetchTimeout
	if f.isExpired {
		// Another replica with a longer log has had two requests by then.
		timeout = 2 * timing.RecoveryFetchInterval
	}
	isStalled := f.feedID != 0 && f.env.Now()-f.lastProgress >= timeout
	_, cut := f.site.GetFetchTarget()
	return uint64(recovered) < cut && (isStalled || f.state.GetFetchStart() == nil)
}
