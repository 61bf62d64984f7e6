package shard

import (
	"errors"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/rowdiff"
	"github.com/jinhai-freight/plimsoll/internal/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// maxCatchUpCount bounds the row diffs that one worker fetches at a time.
const maxCatchUpCount = 2

// catchUp replaces the base of a replica that is behind the start of the leader's
// log by the leader's checkpoint, moving only the rows that differ.
type catchUp struct {
	fetcher *rowdiff.Fetcher
	target  *storage.Import
	// timelines is the history from which the common point was derived.
	timelines       []*wire.Timeline
	initialPosition *wire.LogPosition
}

func (r *replica) tickCatchUp() {
	r.diffSource.Tick()
	if r.catchUp != nil {
		r.catchUp.fetcher.Tick()
		return
	}
	source, isNeeded := r.raft.GetSnapshotSource()
	if isNeeded && !r.checkpoints.isRunning && r.worker.countCatchUps() < maxCatchUpCount {
		r.startCatchUp(source)
	}
}

func (w *Worker) countCatchUps() (count int) {
	for _, r := range w.replicas {
		if r.catchUp != nil {
			count++
		}
	}
	return count
}

func (r *replica) startCatchUp(source kv.NodeID) {
	w, since := r.worker, r.findCommonTimestamp()
	w.env.Logger().Info("fetching a row diff", "shard", r.shard, "source", source, "since", since)
	c := &catchUp{target: r.store.NewImport(since), timelines: w.site.Timelines}
	r.catchUp = c
	c.fetcher = rowdiff.StartFetcher(w.env, r.runInfallibleJob, rowdiff.Transfer{
		Source: source, Request: &wire.DiffRequest{Shard: uint32(r.shard)}, Import: c.target, Pacer: &w.diffPacer,
		OnResponse: func(response *wire.DiffResponse) {
			c.initialPosition = response.InitialPosition.CloneVT()
			w.config.Stats.CatchUpBytes.Add(uint64(response.SizeVT()))
		},
		OnDone: r.finishCatchUp,
	})
}

// findCommonTimestamp returns how far the base is a prefix of the site's
// timeline. Zero makes the diff compare digests.
func (r *replica) findCommonTimestamp() kv.Timestamp {
	timelines := r.worker.site.Timelines
	index := slices.IndexFunc(timelines, func(timeline *wire.Timeline) bool { return timeline.Id == r.state.Mode().Timeline })
	if index < 0 || r.state.IsDiverged() {
		return 0
	}
	common := r.store.CheckpointTimestamp()
	for _, descendant := range timelines[index+1:] {
		common = min(common, kv.Timestamp(descendant.ForkTimestamp))
	}
	return common
}

func (r *replica) receiveDiff(response *wire.DiffResponse) {
	if r.catchUp != nil {
		r.catchUp.fetcher.Receive(response)
	}
}

func (r *replica) finishCatchUp(err error) {
	w, c := r.worker, r.catchUp
	var metadata []storage.Meta
	if err == nil {
		metadata, err = c.checkMetadata(r.raft.AppliedPosition().Index)
	}
	if err != nil {
		w.env.Logger().Warn("a row diff was cancelled", "shard", r.shard, "error", err)
		r.runInfallibleJob(c.target.Abort, func() { r.catchUp = nil })
		return
	}
	progress := c.target.GetProgress()
	w.env.Logger().Info("installing a row diff", "shard", r.shard, "rows", progress.RowCount, "bytes", progress.RowBytes, "used_digests", progress.UsesDigests)
	r.close(func() error {
		if err := c.target.Install(metadata); err != nil {
			return err
		}
		r.store.FinishImport(c.target)
		return nil
	}, func() { w.openInBackground(r.shard) })
}

// checkMetadata returns the metadata to install with the staged rows.
func (c *catchUp) checkMetadata(appliedIndex uint64) ([]storage.Meta, error) {
	metadata := c.target.Meta()
	checkpoint, err := shardstate.DecodeCheckpoint(metadata)
	if err != nil {
		return nil, err
	}
	if checkpoint == nil {
		checkpoint = &wire.ShardCheckpoint{Position: c.initialPosition}
		metadata = []storage.Meta{shardstate.EncodeCheckpoint(checkpoint)}
	}
	if checkpoint.Position.GetIndex() <= appliedIndex {
		return nil, errors.New("the source's checkpoint is not ahead of this replica")
	}
	isKnown := slices.ContainsFunc(c.timelines, func(timeline *wire.Timeline) bool { return timeline.Id == checkpoint.Mode.GetTimeline() })
	if !isKnown && checkpoint.Mode.GetVersion() > 0 && !c.target.GetProgress().UsesDigests {
		return nil, errors.New("the source is on a timeline that was unknown when the diff began")
	}
	return metadata, nil
}

// serveDiff serves the base to another replica, and keeps the log that follows it.
func (r *replica) serveDiff(from kv.NodeID, request *wire.DiffRequest) {
	r.diffSource.Serve(from, request, func() (rowdiff.Offer, bool) {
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
