package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changestream"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

const (
	// maxFetchCount bounds the row diffs that one worker fetches at a time.
	maxFetchCount = 8
	// maxFullCopyCount is the stricter limit for copies into an empty base within the site.
	// They share one window, and the source retains its whole log until a copy ends.
	maxFullCopyCount = 2
	maxDeclinedCount = 50
	// maxFallbackCount is how often followers may decline before a learner returns to the leader. It outlasts a requested checkpoint.
	maxFallbackCount = 20
	// maxStallCount doublings take timing.DiffStallTimeout above timing.DiffOutageTimeout.
	maxStallCount = 5
)

// importer replaces a base that is stale or behind the log, with a row diff from a peer or from the primary site.
type importer struct {
	*localShard
	pacers *rowdiff.Pacers
	stats  *Stats
	// reopen closes the replica, runs job in the background, and opens a new replica.
	reopen func(job func() error)
	// catchUp is set while a diff is fetched.
	catchUp *catchUp
	repair  repairState
	// replacement is set while the replica needs the rows at the cut in order to re-form its group.
	replacement           *changestream.Receiver
	nextReplacementReport time.Duration
}

// catchUp is a row diff into the replica's base. No checkpoint runs meanwhile.
type catchUp struct {
	fetcher *rowdiff.Fetcher
	target  *storage.Import
	// timelines is the history from which the common point was derived.
	timelines       []*wire.Timeline
	initialPosition *wire.LogPosition
	wallTimes       *wire.RefillWallTimes
	sourceHistory   *wire.History
	// receivedBytes and expectedBytes are as in a wire.ShardReport.
	receivedBytes, expectedBytes uint64
	responseTime                 time.Duration
	// isFallback means that the source is a follower in place of the leader.
	isFallback bool
	// refill is set if the source is in the primary site.
	refill *refill
}

// repairState tracks the search of a replica with a stale base for a valid one.
type repairState struct {
	// staleIndex is the first entry that made the base stale.
	staleIndex uint64
	// stalePeers have answered that their bases are stale too.
	stalePeers   []kv.NodeID
	attemptCount int
	nextAttempt  time.Duration
	// failedLeader has broken off a diff, and is avoided for fallbackCount more attempts.
	failedLeader  kv.NodeID
	fallbackCount int
	// stallCount is the number of diffs that have stalled after progress, up to maxStallCount.
	stallCount int
}

// invalidateBase is called when the entry at index makes the base stale. l is the current leader, or nil.
func (i *importer) invalidateBase(index uint64, l *standbyLeader) {
	// A checkpoint after the first such entry will do, because the later ones are replayed on it.
	i.repair = repairState{staleIndex: cmp.Or(i.repair.staleIndex, index)}
	i.raft.MarkStateLost()
	if c := i.catchUp; c != nil && c.refill != nil {
		i.installRefill(c, l)
	}
}

// maybeStartCatchUp takes a function that counts the diffs that the worker is fetching, which visits all of its replicas.
func (i *importer) maybeStartCatchUp(role leadership, countFetches func() int) {
	if i.catchUp != nil || i.env.Now() < i.repair.nextAttempt {
		return
	}
	source, needsPeer := i.findPeerSource(role.leader != nil)
	if i.replacement == nil && !needsPeer && (role.standby == nil || !role.standby.mayStartRefill()) {
		return
	}
	fetchCount := countFetches()
	switch {
	case fetchCount >= maxFetchCount:
	case i.replacement != nil:
		i.maybeStartReplacementRefill()
	case needsPeer:
		if i.store.CheckpointTimestamp() == 0 && fetchCount >= maxFullCopyCount {
			return
		}
		i.repair.attemptCount++
		leader, isBehindLog := i.raft.Snapshot.GetSource()
		i.startCatchUp(&catchUp{isFallback: isBehindLog && source != leader}, source, func(err error) { i.finishCatchUp(source, err) })
	default:
		i.startRefill(role.standby)
	}
}

// findPeerSource returns a replica of this site to copy a checkpoint from, if one is needed.
func (i *importer) findPeerSource(isLeader bool) (kv.NodeID, bool) {
	if leader, isNeeded := i.raft.Snapshot.GetSource(); isNeeded {
		return cmp.Or(i.findFallbackSource(leader), leader), true
	}
	if !i.state.IsStale() {
		return 0, false
	}
	var peers []kv.NodeID
	for _, voter := range i.raft.AppliedPosition().Voters {
		node := kv.NodeOfReplica(voter)
		isKnownStale := isLeader && slices.Contains(i.repair.stalePeers, node)
		if node != i.site.self && !i.site.isDead(node) && !isKnownStale {
			peers = append(peers, node)
		}
	}
	if len(peers) == 0 {
		return 0, false
	}
	return peers[i.repair.attemptCount%len(peers)], true
}

// findFallbackSource returns the follower that a learner copies from after a diff from leader has failed, or zero.
// A leader with a damaged table stops at every copy, and its group has no majority without it until the learner
// votes. A voter needs no fallback, because it can elect another leader.
func (i *importer) findFallbackSource(leader kv.NodeID) kv.NodeID {
	if leader != i.repair.failedLeader || i.repair.fallbackCount == 0 || i.raft.Snapshot.IsNeededAsVoter() || !i.site.isPlacedHere(i.shard) {
		return 0
	}
	followers := slices.DeleteFunc(slices.Clone(i.site.Shards[i.shard].Nodes), func(placed uint32) bool {
		node := kv.NodeID(placed)
		return node == leader || node == i.site.self || i.site.isDead(node)
	})
	if len(followers) == 0 {
		return 0
	}
	return kv.NodeID(followers[i.repair.attemptCount%len(followers)])
}

// recordFailure chooses between the leader and a follower for the attempt after c, which has failed with err.
func (r *repairState) recordFailure(c *catchUp, source kv.NodeID, err error) {
	if c.receivedBytes > 0 && errors.Is(err, rowdiff.ErrStalled) {
		r.stallCount = min(r.stallCount+1, maxStallCount)
	}
	switch {
	case !c.isFallback && c.receivedBytes > 0:
		r.failedLeader, r.fallbackCount = source, maxFallbackCount
	case c.isFallback && c.receivedBytes == 0 && errors.Is(err, rowdiff.ErrDeclined):
		r.fallbackCount = max(r.fallbackCount-1, 0)
	case c.isFallback:
		r.fallbackCount = 0
	}
}

func (i *importer) startCatchUp(c *catchUp, source kv.NodeID, done func(error)) {
	since, history := i.findCommonTimestamp(), i.state.GetHistory()
	i.env.Logger().Debug("fetching a row diff", "shard", i.shard, "source", source, "since", since)
	i.catchUp, c.target, c.timelines = c, i.store.NewImport(since), i.site.Timelines
	request := &wire.DiffRequest{Shard: uint32(i.shard)}
	pacer := i.pacers.GetSameSite()
	if c.refill != nil {
		pacer = i.pacers.GetCrossSite()
		request.Timeline, request.Timestamp, request.History = c.refill.timeline, uint64(c.refill.timestamp), i.describeHistoryEnd()
		request.LastCommits = i.state.DescribeLastCommits()
	} else if c.isFallback {
		// With a MinIndex, only a replica that is current in its term answers.
		request.MinIndex = max(i.repair.staleIndex, i.raft.AppliedPosition().Index+1)
	} else if !i.raft.Snapshot.IsNeededAsVoter() {
		request.MinIndex = i.repair.staleIndex
	}
	c.fetcher = rowdiff.StartFetcher(i.env, i.jobs.runInfallible, rowdiff.Transfer{
		Source: source, Request: request, Import: c.target, Pacer: pacer,
		MayWait: func() bool { return i.mayWaitForSource(c, source) },
		OnResponse: func(response *wire.DiffResponse) {
			c.initialPosition, c.wallTimes = response.InitialPosition.CloneVT(), response.WallTimes.CloneVT()
			if response.Sequence == 1 {
				c.sourceHistory = response.History
				c.target.LimitCommonTimestamp(incarnation.FindCommonTimestamp(history, response.History))
				// The lists of changed keys lack those of commits that only one side has in a common incarnation (H12).
				isProven := wire.AreDigestsEqual(request.History.GetEndDigest(), response.TargetEndDigest)
				if c.refill != nil && !isProven {
					c.target.LimitCommonTimestamp(0)
				}
			}
			if c.refill != nil {
				c.refill.rowsTimestamp = c.target.Timestamp()
			}
			c.receivedBytes, c.responseTime = c.receivedBytes+uint64(len(response.Body)), i.env.Now()
			c.expectedBytes = uint64(max(int64(response.BaseBytes)-c.target.EstimateBaseBytes(), 0))
			i.stats.CatchUpBytes.Add(uint64(response.SizeVT()))
		},
		OnDone: done,
	})
}

// mayWaitForSource reports whether c should outlast a silence of source. Within the site, it must have progress to lose, and
// source must be alive. A voter has no other source than its leader. For the others, each stall doubles the next timeout.
func (i *importer) mayWaitForSource(c *catchUp, source kv.NodeID) bool {
	if c.refill != nil {
		return c.refill.isSource(source)
	}
	leader, isBehindLog := i.raft.Snapshot.GetSource()
	isOnlySource := isBehindLog && source == leader && i.raft.Snapshot.IsNeededAsVoter()
	isWithinTimeout := i.env.Now()-c.responseTime < timing.DiffStallTimeout<<i.repair.stallCount
	return c.receivedBytes > 0 && !i.site.isDead(source) && (isOnlySource || isWithinTimeout)
}

// findCommonTimestamp returns how far the base can be a prefix of the site's
// timeline. The source's history may lower that. Zero makes the diff compare digests.
func (i *importer) findCommonTimestamp() kv.Timestamp {
	descendants, isKnown := wire.ListDescendants(i.site.Timelines, i.state.Mode().Timeline)
	if !isKnown {
		return 0
	}
	common := min(i.store.CheckpointTimestamp(), wire.FindLowestFork(descendants))
	if staleness := i.state.GetStaleness(); staleness != nil {
		common = min(common, staleness.ValidUpTo)
	}
	return common
}

func (i *importer) receiveDiff(response *wire.DiffResponse) {
	if i.catchUp != nil && i.catchUp.getFetcher() != nil {
		i.catchUp.getFetcher().Receive(response)
	}
}

// getFetcher returns the running transfer, or nil.
func (c *catchUp) getFetcher() *rowdiff.Fetcher {
	if c.refill != nil && c.refill.lostRows != nil && c.refill.lostRows.comparison != nil {
		return c.refill.lostRows.comparison.fetcher
	}
	return c.fetcher
}

// stopFetcher accepts a nil catchUp.
func (c *catchUp) stopFetcher() {
	if c != nil && c.getFetcher() != nil {
		c.getFetcher().Stop()
	}
}

func (i *importer) finishCatchUp(source kv.NodeID, err error) {
	// A valid peer declines until it has checkpointed, which a stale leader may itself prevent.
	isUseless := errors.Is(err, rowdiff.ErrSourceStale) || errors.Is(err, rowdiff.ErrDeclined) && i.repair.attemptCount > maxDeclinedCount
	if isUseless && !slices.Contains(i.repair.stalePeers, source) {
		i.repair.stalePeers = append(i.repair.stalePeers, source)
	}
	var metadata []storage.Meta
	if err == nil {
		minIndex := i.raft.AppliedPosition().Index + 1
		if i.state.IsStale() {
			minIndex = i.repair.staleIndex
		}
		metadata, err = i.checkDiffMetadata(source, minIndex)
	}
	if err != nil {
		i.repair.recordFailure(i.catchUp, source, err)
		i.cancelCatchUp(err)
	} else {
		i.installDiff(metadata)
	}
}

// cancelCatchUp discards a row diff whose fetcher has finished.
func (i *importer) cancelCatchUp(reason error) {
	if errors.Is(reason, storage.ErrPieceNotCommitted) {
		i.jobs.fail(reason)
	}
	c, level := i.catchUp, slog.LevelWarn
	if errors.Is(reason, rowdiff.ErrSourceStale) || errors.Is(reason, rowdiff.ErrDeclined) || errors.Is(reason, errRefillObsolete) {
		level = slog.LevelDebug
	}
	i.env.Logger().Log(context.Background(), level, "a row diff was cancelled", "shard", i.shard, "error", reason)
	c.refill, i.repair.nextAttempt = nil, i.env.Now()+timing.DiffRetryDelay
	i.jobs.runInfallible(c.target.Abort, func() { i.catchUp = nil })
}

// installDiff replaces the base and reopens the replica at the position in metadata.
func (i *importer) installDiff(metadata []storage.Meta) {
	c := i.catchUp
	progress := c.target.GetProgress()
	i.env.Logger().Info("installing a row diff", "shard", i.shard, "rows", progress.RowCount, "bytes", progress.RowBytes, "used_digests", progress.UsesDigests)
	i.reopen(func() error {
		if err := i.store.StorePendingPins(); err != nil {
			return err
		}
		if err := c.target.Install(metadata); err != nil {
			return err
		}
		i.store.FinishImport(c.target)
		return nil
	})
}

// checkDiffMetadata returns the metadata to install with the staged rows.
func (i *importer) checkDiffMetadata(source kv.NodeID, minIndex uint64) ([]storage.Meta, error) {
	c := i.catchUp
	metadata := c.target.Meta()
	checkpoint, err := shardstate.DecodeCheckpoint(metadata)
	if err != nil {
		return nil, err
	}
	if checkpoint == nil {
		checkpoint = &wire.ShardCheckpoint{Position: c.initialPosition}
		metadata = []storage.Meta{shardstate.EncodeCheckpoint(checkpoint)}
	}
	if checkpoint.Position.GetIndex() < minIndex {
		return nil, errors.New("the source's checkpoint is not ahead of this replica")
	}
	if !i.raft.Snapshot.MayInstall(source, checkpoint.Position) {
		return nil, errors.New("the source's log has diverged from this replica's")
	}
	_, isKnown := wire.ListDescendants(c.timelines, checkpoint.Mode.GetTimeline())
	if !isKnown && checkpoint.Mode.GetVersion() > 0 && !c.target.GetProgress().UsesDigests {
		return nil, errors.New("the source is on a timeline that was unknown when the diff began")
	}
	return metadata, nil
}
