package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/changehistory"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// divergedExport hands the commits of a primary's replica to a leader with another history, which logs them
// as lost batches (H9). The replica may have their last copy, so it is deleted only afterwards. So is a
// second majority, by an operator. Nothing is stored: a restart repeats the export, which is harmless.
//
// The commits come from the delta and, below the checkpoint, from the archive or the log. The changed rows that those lack follow.
// A stopped replica adds the entries that it has not applied, because it may have acknowledged them.
type divergedExport struct {
	*localShard
	// onFinished is called when the leader has applied the last page.
	onFinished func()
	// unappliedEntries is nil for a running replica, whose own majority decides about them.
	unappliedEntries [][]byte
	// timeline is the site's. The leader's history may change with it, so the export then starts over.
	timeline uint64
	// request is repeated until it is answered. It is nil while a job reads the next page, and at the end.
	request  *wire.DivergedExport
	nextSend time.Duration
	// leader has answered last, at answeredAt.
	leader     kv.NodeID
	answeredAt time.Duration

	// common and origin are set from the leader's history.
	common kv.Timestamp
	origin *wire.History
	// tail has the next pages. lastVote is the highest timestamp in the first ones.
	tail     []*wire.LostBatch
	lastVote kv.Timestamp
	// commits and rows are nil unless they have further pages. snapshot is not nil exactly if rows is not.
	commits  *changehistory.LostReader
	rows     changeReader
	snapshot *storage.Snapshot
	// unknownUpTo is the highest version of a row whose commit the leader's history may have.
	unknownUpTo kv.Timestamp
}

// mayExportDiverged reports whether the replica can have the last copy of a commit. That depends on its own role, not on its site's.
func (s *localShard) mayExportDiverged() bool {
	return s.hasPrimaryCommits() || len(s.state.LostBatches()) > 0
}

// hasPrimaryCommits is false for a standby's replica, whose store is a copy of the other site's.
func (s *localShard) hasPrimaryCommits() bool {
	return s.state.Mode().Role.IsPrimary() && !s.state.IsStale()
}

// newDivergedExport needs a replica that starts no checkpoint until onFinished.
func newDivergedExport(local *localShard, unappliedEntries [][]byte, onFinished func()) *divergedExport {
	e := &divergedExport{localShard: local, unappliedEntries: unappliedEntries, onFinished: onFinished}
	e.restart()
	return e
}

func (e *divergedExport) restart() {
	e.close()
	e.timeline, e.origin, e.tail, e.commits = e.site.Mode.Timeline, nil, nil, nil
	e.setRequest(nil)
}

// close accepts a nil export. No job may be running.
func (e *divergedExport) close() {
	if e != nil && e.snapshot != nil {
		e.snapshot.Close()
		e.snapshot, e.rows = nil, nil
	}
}

func (e *divergedExport) setRequest(batches []*wire.LostBatch) {
	e.request, e.nextSend = &wire.DivergedExport{Shard: uint32(e.shard), RequestId: e.env.Random(), Batches: batches, AllowsSpool: !e.isClosed}, 0
}

// tick accepts a nil export.
func (e *divergedExport) tick() {
	if e == nil || e.request == nil || e.env.Now() < e.nextSend {
		return
	}
	if e.origin != nil && (e.timeline != e.site.Mode.Timeline || e.env.Now()-e.answeredAt >= timing.DivergedExportTimeout) {
		// Only a request without batches goes to all nodes. Its answer names the leader.
		e.leader = 0
		if e.timeline != e.site.Mode.Timeline {
			e.restart()
		}
	}
	e.nextSend = e.env.Now() + timing.DivergedExportInterval
	if e.leader != 0 && e.origin != nil {
		e.env.Send(e.leader, e.request)
		return
	}
	e.nextSend = e.env.Now() + timing.DivergedLeaderSearchInterval
	for _, node := range e.site.ListLocalNodes() {
		if node != e.site.self && (e.isClosed || node != e.raft.Leader()) {
			e.env.Send(node, &wire.DivergedExport{Shard: e.request.Shard, RequestId: e.request.RequestId, AllowsSpool: e.request.AllowsSpool})
		}
	}
}

// receiveResult accepts a nil export.
func (e *divergedExport) receiveResult(from kv.NodeID, result *wire.DivergedExportResult) {
	if e == nil || e.request == nil || result.RequestId != e.request.RequestId {
		return
	}
	if !e.isClosed && e.mayBeFromOwnMajority(from, result) {
		return
	}
	e.leader, e.answeredAt = from, e.env.Now()
	if result.History != nil && e.origin != nil {
		return
	}
	if result.History != nil {
		logTail, err := e.state.ReadLogTail(e.unappliedEntries)
		if err != nil {
			e.jobs.fail(fmt.Errorf("decode the unapplied entries: %w", err))
			return
		}
		if err := e.openSources(logTail, result.History); err != nil {
			e.jobs.fail(fmt.Errorf("decode the commits of the delta: %w", err))
			return
		}
	}
	e.request = nil
	e.readPage()
	e.tick()
}

// mayBeFromOwnMajority needs the group's membership, because the history of another majority
// that has elected no leader since the divergence looks like that of a lagging follower.
func (e *divergedExport) mayBeFromOwnMajority(from kv.NodeID, result *wire.DivergedExportResult) bool {
	own, members := e.state.GetHistory(), e.raft.ListMembers()
	isMember := slices.Contains(slices.Concat(members.Voters, members.Learners), uint32(from))
	isBehind := incarnation.GetLastID(result.History) == 0 || isMember && incarnation.HasLastIncarnation(own, result.History)
	return incarnation.HasLastIncarnation(result.History, own) || result.IsFromFollower && isBehind
}

func (e *divergedExport) openSources(logTail *shardstate.LogTail, kept *wire.History) error {
	own := logTail.GetHistory()
	e.timeline, e.common = e.site.Mode.Timeline, incarnation.FindCommonTimestamp(own, kept)
	e.origin, e.lastVote = incarnation.DescribeBranch(own, e.common), e.state.GetLastVote()
	// Two running majorities would hand each other's batches back.
	if e.tail = logTail.ListLostBatches(e.isClosed); !e.hasPrimaryCommits() {
		return nil
	}
	isUnknown := incarnation.MayShareUnknownCommits(own, kept)
	if e.unknownUpTo = 0; isUnknown {
		e.unknownUpTo = kv.MaxTimestamp
	}
	mayLackDeletions := e.mayLackDeletions()
	for _, lost := range slices.Concat(wrapBatches(e.state.PackDelta(e.common)), logTail.PackVotes(e.common)) {
		if mayLackDeletions {
			if err := lost.Batch.MarkReadsUncheckable(e.scratch.Clone()); err != nil {
				return err
			}
		}
		// In a diverged batch, OutcomeUnknown means that the commits may be live. An undecided prepare only lacks the proof of its commit.
		lost.OutcomeUnknown, lost.Uncertain = isUnknown, lost.Uncertain || lost.OutcomeUnknown
		e.queueBatch(lost)
	}
	switch {
	case e.state.CheckpointTimestamp() <= e.common:
	case isUnknown && (!e.isClosed || e.raft.HasDiverged()):
		// The collector omits the rows that the kept history has too.
		e.openRows()
	case isUnknown:
		// Without evidence of a divergence, the replica has only been away for long, and its rows are outdated.
		e.env.Logger().Warn("the diverged replica's tables are not exported, because its history and the leader's do not overlap", "shard", e.shard)
	default:
		e.commits = changehistory.NewLostReader(e.state.NewPassedFork(e.common), e.store, e.raft.GetAppliedLog(), e.scratch.Clone())
	}
	return nil
}

// mayLackDeletions reports whether a gap below the checkpoint could hide a deletion. The delta is sent
// before any gap is known, and this export has no comparison with the leader's rows.
func (e *divergedExport) mayLackDeletions() bool {
	snapshot := e.store.Freeze()
	defer snapshot.Close()
	return snapshot.NewChangeReader(e.common).MayLackDeletions()
}

func wrapBatches(batches []*wire.ChangeBatch) (lost []*wire.LostBatch) {
	for _, batch := range batches {
		lost = append(lost, &wire.LostBatch{Batch: batch})
	}
	return lost
}

func (e *divergedExport) queueBatch(lost *wire.LostBatch) {
	lost.Batch.Timeline, lost.Origin, lost.Diverged = e.state.Mode().Timeline, e.origin, true
	e.tail = append(e.tail, lost)
}

// countPageBatches returns how many of batches, which must not be empty, form the next page.
func countPageBatches(batches []*wire.LostBatch) int {
	const maxPageBytes = 1 << 20
	byteCount := 0
	for index, lost := range batches {
		if byteCount += lost.SizeVT(); byteCount > maxPageBytes {
			return max(index, 1)
		}
	}
	return len(batches)
}

// readPage sets the next request, or finishes.
func (e *divergedExport) readPage() {
	var batches []*wire.ChangeBatch
	var hasMore bool
	switch {
	case len(e.tail) > 0:
		batchCount := countPageBatches(e.tail)
		e.setRequest(e.tail[:batchCount])
		e.tail = e.tail[batchCount:]
	case e.commits != nil:
		e.jobs.run(func() (err error) {
			batches, hasMore, err = e.commits.ReadPage()
			return err
		}, func() {
			if !hasMore {
				e.endCommits()
			}
			e.queuePage(wrapBatches(batches))
		})
	case e.rows != nil:
		e.startRowPageJob()
	default:
		e.env.Logger().Warn("the commits of another history have been handed to the shard's leader", "shard", e.shard, "leader", e.leader, "common_timestamp", e.common)
		e.onFinished()
	}
}

func (e *divergedExport) startRowPageJob() {
	var page []*wire.LostBatch
	var hasMore bool
	wallTime, scratch := e.state.GetWallTime(e.snapshot.Timestamp()), e.scratch.Clone()
	e.jobs.run(func() error {
		changes, more, err := e.rows.ReadPage(lostRowPageBytes)
		lost, unknown := splitUnknownChanges(changes, e.unknownUpTo)
		for index, part := range [][]storage.Change{lost, unknown} {
			if encoded := encodeLostChanges(part); len(encoded) > 0 {
				page = append(page, &wire.LostBatch{OutcomeUnknown: index > 0, Batch: &wire.ChangeBatch{WallTime: wallTime, Commits: scratch.Compress(nil, encoded)}})
			}
		}
		hasMore = more
		return err
	}, func() {
		if !hasMore {
			e.close()
		}
		e.queuePage(page)
	})
}

func (e *divergedExport) endCommits() {
	if gap := e.commits.DescribeGap(); gap != nil {
		e.env.Logger().Warn("exporting rows, because some diverged transactions are not retained", "shard", e.shard, "cause", gap)
	}
	e.snapshot = e.store.Freeze()
	e.rows, e.commits = e.commits.NewRowReader(e.snapshot, e.common), nil
}

func (e *divergedExport) openRows() {
	e.snapshot = e.store.Freeze()
	e.rows = e.snapshot.NewChangeReader(e.common)
}

func (e *divergedExport) queuePage(page []*wire.LostBatch) {
	for _, lost := range page {
		e.queueBatch(lost)
	}
	e.readPage()
	e.tick()
}

// tickSplitExport runs the export on every replica of a split site. An operator may give up either majority, the
// one that the placement does not list may have no stable leader, and the fence need not name every split shard.
func (r *replica) tickSplitExport() {
	isSplit := r.site.isSplit() && r.mayExportDiverged()
	switch e := r.exports.diverged; {
	case r.jobs.count > 0:
	case e == nil && isSplit:
		r.exports.diverged = newDivergedExport(r.localShard, nil, func() {})
	case e == nil:
	case !isSplit || e.origin != nil && e.lastVote != r.state.GetLastVote():
		e.close()
		r.exports.diverged = nil
	default:
		e.tick()
	}
}

// exportBeforeDeletion stops r, and calls done when the shard's leader has its commits.
func (s *replicaSet) exportBeforeDeletion(r *replica, done func()) {
	s.env.Logger().Warn("the replica may have commits that its group lacks, and is deleted once the leader has them", "shard", r.shard)
	s.host.AbandonReplica(r.shard)
	s.diverged = append(s.diverged, r)
	s.spool.pageCount.Add(1)
	s.stopReplica(r, func() {
		r.exports.close()
		r.exports.diverged = nil
		var unappliedEntries [][]byte
		r.jobs.run(func() (err error) {
			unappliedEntries, err = r.raft.ReadUnappliedEntries()
			return err
		}, func() {
			r.exports.diverged = newDivergedExport(r.localShard, unappliedEntries, func() {
				s.diverged = slices.DeleteFunc(slices.Clone(s.diverged), func(other *replica) bool { return other == r })
				s.spool.pageCount.Add(-1)
				r.jobs.run(r.store.Close, done)
			})
		})
	})
}

func (s *replicaSet) tickDivergedExports() {
	for _, r := range s.running {
		r.tickSplitExport()
	}
	for _, r := range s.listStoppedDiverged() {
		r.exports.diverged.tick()
	}
	s.tickSpool()
	s.maybeEndComparison()
}

// maybeEndComparison waits until the group of each replica has shown that it has the replica's entries (H11).
func (s *replicaSet) maybeEndComparison() {
	isUncompared := func(r *replica) bool {
		_, renewedAt := r.raft.GetHistoryLease()
		return renewedAt == 0
	}
	if s.spool.uncomparedCount != nil && !slices.ContainsFunc(s.running, isUncompared) {
		s.spool.uncomparedCount.Add(-1)
		s.spool.uncomparedCount = nil
	}
}

func (s *replicaSet) receiveExportResult(from kv.NodeID, result *wire.DivergedExportResult) {
	for _, q := range s.spool.queues {
		q.receiveResult(from, result)
	}
	for _, r := range slices.Concat(s.running, s.listStoppedDiverged()) {
		if r.shard == kv.ShardID(result.Shard) {
			r.exports.diverged.receiveResult(from, result)
		}
	}
}

func (s *replicaSet) listStoppedDiverged() []*replica {
	return slices.DeleteFunc(slices.Clone(s.diverged), func(r *replica) bool { return slices.Contains(s.closing, r) })
}
