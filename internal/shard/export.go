package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// exporter serves a replica's base as row diffs, to its peers and to the standby.
type exporter struct {
	*localShard
	source      *rowdiff.Source
	checkpoints *checkpointer
	// requestClose is called with the timestamp that a refill needs.
	requestClose func(kv.Timestamp)
	// recordRefill is digestRecorder.recordRefill.
	recordRefill func(shardstate.DigestPoint) bool
	refillPin    refillPin
	// diverged is nil unless the replica has another history than a leader of its shard.
	diverged *divergedExport
}

// serveDiff serves the base to another replica, and keeps the log that follows it.
func (e *exporter) serveDiff(from kv.NodeID, request *wire.DiffRequest) {
	if e.state.IsStale() {
		e.env.Send(from, &wire.DiffResponse{Shard: request.Shard, TransferId: request.TransferId, Sequence: request.Sequence, Stale: true})
		return
	}
	e.source.Serve(from, request, func() (rowdiff.Offer, bool) {
		if request.Timeline != 0 {
			return e.offerRefill(request)
		}
		if request.IsComparison {
			return e.offerComparison(kv.Timestamp(request.Timestamp))
		}
		// A log of another history can reach MinIndex without the record that has saved the target's lost commits.
		if request.MinIndex > 0 && (!e.raft.MayAnswer() || e.raft.AppliedPosition().Term != e.raft.Term()) {
			return rowdiff.Offer{}, false
		}
		if e.checkpoints.replayIndex < request.MinIndex {
			e.checkpoints.isRequested = true
			return rowdiff.Offer{}, false
		}
		initialPosition, err := e.raft.GetInitialPosition()
		if err != nil {
			e.jobs.fail(err)
		}
		replayIndex, snapshot := e.checkpoints.replayIndex, e.store.Freeze()
		return rowdiff.Offer{
			Snapshot: snapshot, InitialPosition: initialPosition, OutlastsOutage: true,
			// Without this proof of common commits, the target compares all rows (H5).
			History:    e.state.DescribeHistory(0, snapshot.Timestamp()),
			OnProgress: func() { e.raft.Supervisor.HoldLog(from, replayIndex) },
		}, true
	})
}

// offerComparison serves a divergedExport the rows at requested or, if those are gone, at the checkpoint.
// Earlier rows would lack a key that both histories have written, and only the other one has deleted.
func (e *exporter) offerComparison(requested kv.Timestamp) (rowdiff.Offer, bool) {
	if max(e.state.Applied(), e.store.CheckpointTimestamp()) < requested {
		return rowdiff.Offer{}, false
	}
	return rowdiff.Offer{Snapshot: e.store.Pin(max(requested, e.store.CheckpointTimestamp()), ""), OnProgress: func() {}}, true
}

// offerRefill serves the rows at the requested timestamp or, if those are gone,
// at the checkpoint, where the retained commits start.
func (e *exporter) offerRefill(request *wire.DiffRequest) (rowdiff.Offer, bool) {
	requested := kv.Timestamp(request.Timestamp)
	at, history := max(requested, e.store.CheckpointTimestamp()), e.state.GetHistory()
	// In a comparison with later rows, each row that the primary has overwritten meanwhile would count as lost.
	needsProof := !request.IsComparison
	if first := history.Incarnations; len(first) > 0 && first[0].Start > 0 && needsProof {
		// The standby could not prove the history of earlier rows.
		at = max(at, kv.Timestamp(first[0].Start+1))
	}
	if start, isKnown := incarnation.Chain(history.Incarnations).GetDigestStart(kv.MaxTimestamp); isKnown && start > 0 && needsProof {
		// Nor would it have their digest.
		at = max(at, start+1)
	}
	e.requestClose(at)
	isPrefix := incarnation.IsPrefix(request.History, history) ||
		e.state.HasLastCommits(request.LastCommits, kv.Timestamp(request.History.GetEnd()))
	if !e.state.Mode().Role.IsPrimary() || !e.isOnTimeline(request.Timeline) || e.state.Applied() < at ||
		e.isShippingHeld() || request.History.GetEnd() > history.End || !isPrefix {
		return rowdiff.Offer{}, false
	}
	// A target with other commits must export them before a refill replaces their rows (H12).
	targetDigest := request.History.GetEndDigest()
	ownDigest, isFinal := e.findExpectedDigest(kv.Timestamp(request.History.GetEnd()), &shardstate.DigestPoint{})
	if !isFinal || ownDigest != 0 && targetDigest != 0 && ownDigest != targetDigest {
		return rowdiff.Offer{}, false
	}
	end, isPinned := shardstate.DigestPoint{Timestamp: at}, e.refillPin.isAt(requested)
	if isPinned {
		end.Timestamp = requested
	}
	end.Digest, _ = e.findCommitDigest(end.Timestamp, &shardstate.DigestPoint{})
	if end.Digest != 0 && !e.recordRefill(end) {
		return rowdiff.Offer{}, false
	}
	if isPinned {
		return e.newRefillOffer(e.refillPin.snapshot.Share(), end, ownDigest), true
	}
	return e.newRefillOffer(e.store.Pin(at, ""), end, ownDigest), true
}

func (e *exporter) newRefillOffer(snapshot *storage.PinnedSnapshot, end shardstate.DigestPoint, targetEndDigest uint64) rowdiff.Offer {
	at := end.Timestamp
	history := e.state.DescribeHistory(0, at)
	history.EndDigest = end.Digest
	return rowdiff.Offer{Snapshot: snapshot, OutlastsOutage: true, OnProgress: func() {}, History: history, TargetEndDigest: targetEndDigest, WallTimes: &wire.RefillWallTimes{
		EarliestWallTime: e.state.GetEarliestWallTime(at), WallTime: e.state.GetWallTime(at), StartWallTime: e.env.WallTime().UnixNano(),
	}, EncodeMeta: e.state.ExportOutcomes(at)}
}

func (e *exporter) close() {
	e.refillPin.release()
	e.diverged.close()
	e.source.Close()
}
