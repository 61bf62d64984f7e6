package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
	fetchRetryDelay  = 200 * time.Millisecond
)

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
}

// invalidateBase is called when the entry at index makes the base stale.
func (r *replica) invalidateBase(index uint64) {
	// A checkpoint after the first such entry will do, because the later ones are replayed on it.
	r.repair = repairState{staleIndex: cmp.Or(r.repair.staleIndex, index)}
	r.raft.MarkStateLost()
	r.worker.reporting.isDue = true
	if c := r.catchUp; c != nil && c.refill != nil {
		r.installRefill(c)
	}
}

func (r *replica) tickCatchUp() {
	r.diffSource.Tick()
	if c := r.catchUp; c != nil {
		if fetcher := c.getFetcher(); fetcher != nil {
			fetcher.Tick()
		}
		if c.refill != nil {
			r.tickRefill(c)
		}
		return
	}
	r.maybeStartCatchUp()
}

func (r *replica) maybeStartCatchUp() {
	if r.catchUp != nil || r.checkpoints.isRunning || r.worker.env.Now() < r.repair.nextAttempt || r.worker.countFetches() >= maxFetchCount {
		return
	}
	if source, found := r.findPeerSource(); found {
		if r.store.CheckpointTimestamp() == 0 && r.worker.countFetches() >= maxFullCopyCount {
			return
		}
		r.repair.attemptCount++
		r.startCatchUp(&catchUp{}, source, func(err error) { r.finishCatchUp(source, err) })
	} else if r.standby != nil && r.standby.mayStartRefill() {
		r.startRefill()
	}
}

// findPeerSource returns a replica of this site to copy a checkpoint from, if one is needed.
func (r *replica) findPeerSource() (kv.NodeID, bool) {
	if source, isNeeded := r.raft.GetSnapshotSource(); isNeeded || !r.state.IsStale() {
		return source, isNeeded
	}
	var peers []kv.NodeID
	for _, voter := range r.raft.AppliedPosition().Voters {
		node := kv.NodeOfReplica(voter)
		isKnownStale := r.leader != nil && slices.Contains(r.repair.stalePeers, node)
		if node != r.worker.config.Node && !r.worker.host.IsDead(node) && !isKnownStale {
			peers = append(peers, node)
		}
	}
	if len(peers) == 0 {
		return 0, false
	}
	return peers[r.repair.attemptCount%len(peers)], true
}

func (w *Worker) countFetches() (count int) {
	for _, r := range w.replicas {
		if c := r.catchUp; c != nil && (c.refill == nil || c.refill.phase < refillStaged) {
			count++
		}
	}
	return count
}

func (r *replica) startCatchUp(c *catchUp, source kv.NodeID, done func(error)) {
	w, since, history := r.worker, r.findCommonTimestamp(), r.state.GetHistory()
	w.env.Logger().Debug("fetching a row diff", "shard", r.shard, "source", source, "since", since)
	r.catchUp, c.target, c.timelines = c, r.store.NewImport(since), w.site.Timelines
	request := &wire.DiffRequest{Shard: uint32(r.shard)}
	pacer := w.pacers.GetSameSite()
	if c.refill != nil {
		pacer = w.pacers.GetCrossSite()
		request.Timeline, request.Timestamp, request.History = c.refill.timeline, uint64(c.refill.timestamp), r.describeHistoryEnd()
	} else if !r.raft.NeedsSnapshotAsVoter() {
		request.MinIndex = r.repair.staleIndex
	}
	c.fetcher = rowdiff.StartFetcher(w.env, r.runInfallibleJob, rowdiff.Transfer{
		Source: source, Request: request, Import: c.target, Pacer: pacer, Version: w.scratch.Version,
		MayWait: func() bool { return c.refill != nil && c.refill.isSource(source) },
		OnResponse: func(response *wire.DiffResponse) {
			c.initialPosition, c.wallTimes = response.InitialPosition.CloneVT(), response.WallTimes.CloneVT()
			if response.Sequence == 1 {
				c.sourceHistory = response.History
				c.target.LimitCommonTimestamp(w.findProvenTimestamp(history, response.History))
			}
			c.receivedBytes += uint64(len(response.Body))
			c.expectedBytes = uint64(max(int64(response.BaseBytes)-c.target.EstimateBaseBytes(), 0))
			w.config.Stats.CatchUpBytes.Add(uint64(response.SizeVT()))
		},
		OnDone: done,
	})
}

// findCommonTimestamp returns how far the base can be a prefix of the site's
// timeline. The source's history may lower that. Zero makes the diff compare digests.
func (r *replica) findCommonTimestamp() kv.Timestamp {
	descendants, isKnown := wire.ListDescendants(r.worker.site.Timelines, r.state.Mode().Timeline)
	if !isKnown {
		return 0
	}
	common := min(r.store.CheckpointTimestamp(), wire.FindLowestFork(descendants))
	if staleness := r.state.GetStaleness(); staleness != nil {
		common = min(common, staleness.ValidUpTo)
	}
	return common
}

func (r *replica) receiveDiff(response *wire.DiffResponse) {
	if r.catchUp != nil && r.catchUp.getFetcher() != nil {
		r.catchUp.getFetcher().Receive(response)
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

func (r *replica) finishCatchUp(source kv.NodeID, err error) {
	// A valid peer declines until it has checkpointed, which a stale leader may itself prevent.
	isUseless := errors.Is(err, rowdiff.ErrSourceStale) || errors.Is(err, rowdiff.ErrDeclined) && r.repair.attemptCount > maxDeclinedCount
	if isUseless && !slices.Contains(r.repair.stalePeers, source) {
		r.repair.stalePeers = append(r.repair.stalePeers, source)
	}
	var metadata []storage.Meta
	if err == nil {
		minIndex := r.raft.AppliedPosition().Index + 1
		if r.state.IsStale() {
			minIndex = r.repair.staleIndex
		}
		metadata, err = r.checkDiffMetadata(source, minIndex)
	}
	if err != nil {
		r.cancelCatchUp(err)
	} else {
		r.installDiff(metadata)
	}
}

// cancelCatchUp discards a row diff whose fetcher has finished.
func (r *replica) cancelCatchUp(reason error) {
	if errors.Is(reason, storage.ErrPieceNotCommitted) {
		r.fail(reason)
	}
	c, level := r.catchUp, slog.LevelWarn
	if errors.Is(reason, rowdiff.ErrSourceStale) || errors.Is(reason, rowdiff.ErrDeclined) {
		level = slog.LevelDebug
	}
	r.worker.env.Logger().Log(context.Background(), level, "a row diff was cancelled", "shard", r.shard, "error", reason)
	c.refill, r.repair.nextAttempt = nil, r.worker.env.Now()+fetchRetryDelay
	r.runInfallibleJob(c.target.Abort, func() { r.catchUp = nil })
}

// installDiff replaces the base and reopens the replica at the position in metadata.
func (r *replica) installDiff(metadata []storage.Meta) {
	w, c := r.worker, r.catchUp
	progress := c.target.GetProgress()
	w.env.Logger().Info("installing a row diff", "shard", r.shard, "rows", progress.RowCount, "bytes", progress.RowBytes, "used_digests", progress.UsesDigests)
	r.close(func() error {
		if err := c.target.Install(metadata); err != nil {
			return err
		}
		r.store.FinishImport(c.target)
		return nil
	}, func() { w.openInBackground(r.shard) })
	for _, other := range w.replicas {
		other.maybeStartCatchUp()
	}
}

// checkDiffMetadata returns the metadata to install with the staged rows.
func (r *replica) checkDiffMetadata(source kv.NodeID, minIndex uint64) ([]storage.Meta, error) {
	c := r.catchUp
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
	if !r.raft.MayInstallSnapshot(source, checkpoint.Position) {
		return nil, errors.New("the source's log has diverged from this replica's")
	}
	_, isKnown := wire.ListDescendants(c.timelines, checkpoint.Mode.GetTimeline())
	if !isKnown && checkpoint.Mode.GetVersion() > 0 && !c.target.GetProgress().UsesDigests {
		return nil, errors.New("the source is on a timeline that was unknown when the diff began")
	}
	return metadata, nil
}

// serveDiff serves the base to another replica, and keeps the log that follows it.
func (r *replica) serveDiff(from kv.NodeID, request *wire.DiffRequest) {
	if r.state.IsStale() {
		r.worker.env.Send(from, &wire.DiffResponse{Shard: request.Shard, TransferId: request.TransferId, Sequence: request.Sequence, Stale: true})
		return
	}
	r.diffSource.Serve(from, request, func() (rowdiff.Offer, bool) {
		if request.Timeline != 0 {
			return r.offerRefill(request)
		}
		// A log of another history can reach MinIndex without the record that has saved the target's lost commits.
		if request.MinIndex > 0 && (!r.raft.MayAnswer() || r.raft.AppliedPosition().Term != r.raft.Term()) {
			return rowdiff.Offer{}, false
		}
		if r.checkpoints.replayIndex < request.MinIndex {
			r.checkpoints.isRequested = true
			return rowdiff.Offer{}, false
		}
		initialPosition, err := r.raft.GetInitialPosition()
		if err != nil {
			r.fail(err)
		}
		replayIndex := r.checkpoints.replayIndex
		return rowdiff.Offer{
			Snapshot: r.store.Freeze(), InitialPosition: initialPosition,
			OnProgress: func() { r.raft.HoldLog(from, replayIndex) },
		}, true
	})
}
