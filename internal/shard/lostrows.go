package shard

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changehistory"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

const lostRowPageBytes = 1 << 20

// A leader with a damaged archive hands over. Its node stops if no follower takes over within
// damagedExportTimeout, or if the leadership keeps returning, because the others are damaged too.
const (
	damagedExportTimeout  = 30 * time.Second
	maxDamagedExportCount = 3
)

// lostRows exports what an abandoned history has changed in a base, before a
// refill undoes it. The transactions are gone from the delta, so they come from the archive or the log.
// If those lack any, the last change of each key, unless they have it, becomes an incomplete transaction of its own.
// Deletions that the key lists lack too come from a comparison with the primary. Without their entries,
// `reconcile apply` could not tell that a later commit from the delta depends on one.
//
// There can be any amount of these, so the collector pulls them from the base a
// page at a time. Nothing is logged: a new leader starts over, which is harmless.
type lostRows struct {
	*localShard
	// isLeading is false once the leader that has opened the export has ended.
	isLeading func() bool
	// onMerged is called with a timestamp above the commits that have merged the last page.
	onMerged func(barrier kv.Timestamp)

	staleness *shardstate.Staleness
	snapshot  *storage.Snapshot
	// commits is nil once only rows are left to export.
	commits *changehistory.LostReader
	// reader is nil once only comparison is left.
	reader changeReader
	// isExportedWhole reports whether a change repeats one of commits.
	isExportedWhole func(storage.Change) bool
	comparison      *rowComparison
	// page is served until the collector has merged it. It is nil while a job reads the next.
	// It has at least one batch, and all have the same sequence.
	page    []*wire.LostBatch
	hasMore bool
	// damage, if not nil, has ended the export at damageTime. page is then nil, and no job runs.
	damage     error
	damageTime time.Duration
	// request, if not nil, is answered to requester once page is read.
	request   *wire.FetchLost
	requester kv.NodeID
}

type changeReader interface {
	ReadPage(byteLimit int) (changes []storage.Change, more bool, err error)
	MayLackDeletions() bool
}

// countLostBatches counts rows that are still to be exported as one batch.
func (l *leader) countLostBatches() int {
	if l.hasLostRows() {
		return len(l.state.LostBatches()) + 1
	}
	return len(l.state.LostBatches())
}

func (l *leader) hasLostRows() bool {
	staleness := l.state.GetStaleness()
	return staleness != nil && staleness.LostTimeline != 0 && l.lostRowsBarrier == 0
}

func (l *standbyLeader) openLostRows(pacers *rowdiff.Pacers, stats *Stats) *lostRows {
	staleness, snapshot := l.state.GetStaleness(), l.store.Freeze()
	rows := &lostRows{
		localShard: l.localShard, isLeading: l.isCurrent, onMerged: func(barrier kv.Timestamp) { l.lostRowsBarrier = barrier },
		staleness: staleness, snapshot: snapshot, isExportedWhole: func(storage.Change) bool { return false },
		comparison: &rowComparison{
			localShard: l.localShard, pacers: pacers, stats: stats, findSource: l.findSource, snapshot: snapshot, lostTimeline: staleness.LostTimeline,
			maxTimestamp: snapshot.Timestamp(),
		},
	}
	if staleness.ValidUpTo != 0 {
		rows.reader, rows.comparison.onlyUnlistedDeletions = snapshot.NewChangeReader(staleness.ValidUpTo), true
		rows.comparison.maxTimestamp = min(snapshot.Timestamp(), max(staleness.GetKeptTimestamp(), staleness.GetUnknownTimestamp()))
		if staleness.Fork != nil {
			rows.commits = changehistory.NewLostReader(staleness.Fork, l.store, l.raft.GetAppliedLog(), l.scratch.Clone())
		}
	}
	// The collector may still hold a sequence number of an earlier leader on this node.
	rows.readPage(l.env.Random()>>1 + 1)
	l.lostRows = rows
	return rows
}

// close must not run while a page is being read. It blocks.
func (rows *lostRows) close() {
	rows.comparison.close()
	rows.snapshot.Close()
}

func (rows *lostRows) readPage(sequence uint64) {
	rows.page = nil
	switch {
	case rows.commits != nil:
		rows.startCommitPageJob(sequence)
	case rows.reader == nil:
		rows.comparison.compareNextRange(func() { rows.startPageJob(sequence) })
	default:
		rows.startPageJob(sequence)
	}
}

func (rows *lostRows) startCommitPageJob(sequence uint64) {
	var selected []*wire.LostBatch
	var hasMore bool
	var damage error
	scratch := rows.scratch.Clone()
	rows.jobs.run(func() (err error) {
		var batches []*wire.ChangeBatch
		if batches, hasMore, err = rows.commits.ReadPage(); errors.Is(err, storage.ErrDamagedSegment) {
			damage, err = err, nil
		} else if err == nil {
			selected, err = rows.staleness.Fork.SelectLostBatches(batches, rows.staleness.LostTimeline, scratch)
		}
		return err
	}, func() {
		if damage != nil {
			rows.env.Logger().Error("the commit archive is damaged, so another replica must export it", "shard", rows.shard, "error", damage)
			rows.damage, rows.damageTime = damage, rows.env.Now()
			rows.damagedExportCount++
			return
		}
		// The empty batch carries the sequence of a page without commits.
		page := []*wire.LostBatch{rows.newBatch(sequence, nil)}
		for _, lost := range selected {
			lost.Sequence, lost.FollowsNoGap, page = sequence, rows.commits.IsGapFree(), append(page, lost)
		}
		if !hasMore {
			if gap := rows.commits.DescribeGap(); gap != nil {
				rows.env.Logger().Warn("exporting rows, because some lost transactions are not retained", "shard", rows.shard, "cause", gap)
			}
			reader := rows.commits.NewRowReader(rows.snapshot, rows.staleness.GetKeptTimestamp())
			rows.reader, rows.isExportedWhole = reader, reader.IsExportedWhole
			rows.commits, hasMore = nil, true
		}
		rows.setPage(page, hasMore)
	})
}

// isReading reports whether the export waits for a page.
func (rows *lostRows) isReading() bool { return rows.page == nil && rows.damage == nil }

// handleDamage lets another replica repeat an export that has ended at a damaged segment.
func (rows *lostRows) handleDamage() {
	switch {
	case rows.damage == nil:
	case rows.damagedExportCount >= maxDamagedExportCount || rows.env.Now()-rows.damageTime >= damagedExportTimeout:
		rows.jobs.fail(rows.damage)
	default:
		rows.raft.TransferToNextVoter()
	}
}

func (rows *lostRows) setPage(page []*wire.LostBatch, hasMore bool) {
	rows.page, rows.hasMore = page, hasMore
	if request := rows.request; request != nil && rows.isLeading() {
		rows.request = nil
		rows.serve(rows.requester, request)
	}
}

func (rows *lostRows) startPageJob(sequence uint64) {
	var commits, unknownCommits []byte
	var hasMore bool
	scratch := rows.scratch.Clone()
	rows.jobs.run(func() error {
		changes, more, err := rows.readChanges()
		lost, unknown := splitUnknownChanges(changes, rows.staleness.GetUnknownTimestamp())
		commits, hasMore = scratch.Compress(nil, encodeLostChanges(lost)), more
		if len(unknown) > 0 {
			unknownCommits = scratch.Compress(nil, encodeLostChanges(unknown))
		}
		return err
	}, func() {
		page := []*wire.LostBatch{rows.newBatch(sequence, commits)}
		if unknownCommits != nil {
			unknown := rows.newBatch(sequence, unknownCommits)
			unknown.OutcomeUnknown, page = true, append(page, unknown)
		}
		rows.setPage(page, hasMore)
	})
}

// readChanges returns the next page of reader or, after its last one, of comparison. It blocks.
func (rows *lostRows) readChanges() (changes []storage.Change, more bool, err error) {
	if rows.reader == nil {
		changes, more, err = rows.comparison.ReadPage(lostRowPageBytes)
		return slices.DeleteFunc(changes, rows.isExportedWhole), more, err
	}
	if changes, more, err = rows.reader.ReadPage(lostRowPageBytes); !more && rows.reader.MayLackDeletions() {
		rows.reader, more = nil, true
	}
	return changes, more, err
}

// splitUnknownChanges separates the application's changes whose version is unknown, or at most unknownUpTo.
// The primary may have their commits, so their entries must not claim a loss.
func splitUnknownChanges(changes []storage.Change, unknownUpTo kv.Timestamp) (lost, unknown []storage.Change) {
	for _, change := range changes {
		if mayBeLive := change.IsVersionUnknown || change.Version <= unknownUpTo; mayBeLive && !kv.IsSystemKey(change.Key) {
			unknown = append(unknown, change)
		} else {
			lost = append(lost, change)
		}
	}
	return lost, unknown
}

func (rows *lostRows) newBatch(sequence uint64, commits []byte) *wire.LostBatch {
	fork, checkpoint := uint64(rows.staleness.ValidUpTo), rows.snapshot.Timestamp()
	return &wire.LostBatch{Sequence: sequence, ForkTimestamp: fork, Diverged: rows.staleness.IsDiverged, Batch: &wire.ChangeBatch{
		Timeline: rows.staleness.LostTimeline, After: fork, UpTo: uint64(checkpoint),
		WallTime: rows.state.GetWallTime(checkpoint), Commits: commits,
	}}
}

// serve answers with the first page that the collector has not merged.
func (rows *lostRows) serve(from kv.NodeID, request *wire.FetchLost) {
	if rows.page != nil && rows.page[0].Sequence == request.AfterSequence && rows.hasMore {
		rows.readPage(rows.page[0].Sequence + 1)
	}
	if rows.page == nil {
		rows.request, rows.requester = request, from
		return
	}
	result := &wire.FetchLostResult{Shard: request.Shard, RequestId: request.RequestId}
	if rows.page[0].Sequence != request.AfterSequence {
		result.Lost = rows.page
	} else if request.Barrier != 0 {
		rows.onMerged(kv.Timestamp(request.Barrier))
	}
	rows.env.Send(from, result)
}

// fetchLostRows answers the collector while the base is stale. The lost batches
// have to wait, because the replicas of a stale shard may number them differently.
func (l *leader) fetchLostRows(from kv.NodeID, request *wire.FetchLost) {
	if l.lostRows != nil {
		l.lostRows.serve(from, request)
		return
	}
	l.env.Send(from, &wire.FetchLostResult{Shard: request.Shard, RequestId: request.RequestId})
}

// encodeLostChanges leaves out system keys, except the rows of the reconciliation log. The collector drops the marks of applies.
func encodeLostChanges(changes []storage.Change) (commits []byte) {
	// No shard reports for this participant, which marks an entry as incomplete.
	participants := kv.ShardList(nil).Append(kv.ControlGroup)
	for _, change := range changes {
		if kv.HasTrait(change.Key, kv.InLostRows) && (change.Kind == kv.Put || !kv.IsSystemKey(change.Key)) {
			commits = kv.AppendCommit(commits, kv.Commit{
				Timestamp: change.Version, ID: kv.TxnID{High: uint64(change.Version), Low: xxhash.Sum64(change.Key)}, Participants: participants,
				Mutations: kv.Mutations(nil).Append(kv.Mutation{Kind: change.Kind, Key: change.Key, Payload: change.Value}),
			})
		}
	}
	return commits
}
