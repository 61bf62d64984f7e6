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
	"github.com/jinhai-freight/plimsoll/internal/storage/rowdiff"
)

// divergedExport hands the commits of a primary's replica to a leader with another history, which logs them
// as lost batches (H9). The replica may have their last copy, so it is deleted only afterwards. So is a
// second majority, by an operator. Nothing is stored: a restart repeats the export, which is harmless.
//
// The commits come from the delta and, below the checkpoint, from the archive or the log. The changed rows that those lack follow.
// A comparison with the leader's rows finds the deletions that the key lists lack too, and all changes if the histories do not overlap.
// A stopped replica adds the entries that it has not applied, because it may have acknowledged them.
type divergedExport struct {
	*localShard
	pacers *rowdiff.Pacers
	stats  *Stats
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
	// commits, rows and comparison are nil unless they have further pages, and at most one is not. The last two read snapshot.
	commits    *changehistory.LostReader
	rows       *changehistory.RowReader
	comparison *rowComparison
	snapshot   *storage.Snapshot
	// isExportedWhole reports whether a change of comparison repeats one of commits.
	isExportedWhole func(storage.Change) bool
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
func newDivergedExport(r *replica, unappliedEntries [][]byte, onFinished func()) *divergedExport {
	e := &divergedExport{localShard: r.localShard, pacers: r.imports.pacers, stats: r.imports.stats, unappliedEntries: unappliedEntries, onFinished: onFinished}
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
	if e == nil || e.snapshot == nil {
		return
	}
	if fetcher := e.getFetcher(); fetcher != nil {
		fetcher.Stop()
		e.comparison.close()
	}
	e.snapshot.Close()
	e.snapshot, e.rows, e.comparison = nil, nil, nil
}

// getFetcher returns the transfer of the comparison, or nil. It accepts a nil export.
func (e *divergedExport) getFetcher() *rowdiff.Fetcher {
	if e == nil || e.comparison == nil {
		return nil
	}
	return e.comparison.fetcher
}

func (e *divergedExport) setRequest(batches []*wire.LostBatch) {
	e.request, e.nextSend = &wire.DivergedExport{Shard: uint32(e.shard), RequestId: e.env.Random(), Batches: batches, AllowsSpool: !e.isClosed}, 0
}

// tick accepts a nil export.
func (e *divergedExport) tick() {
	if fetcher := e.getFetcher(); fetcher != nil {
		fetcher.Tick()
	}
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
	if result.History != nil && len(e.request.Batches) > 0 {
		return
	}
	if result.History != nil && e.origin == nil {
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
	case isUnknown:
		// Nothing tells a lost row from one that is outdated because the replica has been away for long.
		e.snapshot = e.store.Freeze()
		e.openComparison(min(e.snapshot.Timestamp(), kv.Timestamp(kept.End)))
	default:
		e.commits = changehistory.NewLostReader(e.state.NewPassedFork(e.common), e.store, e.raft.GetAppliedLog(), e.scratch.Clone())
	}
	return nil
}

// mayLackDeletions reports whether a gap below the checkpoint could hide a deletion. The delta is sent before any gap is known.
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
		e.startRowPageJob(e.rows.ReadPage)
	case e.comparison != nil:
		e.comparison.compareNextRange(e.readComparedPage)
	default:
		e.env.Logger().Warn("the commits of another history have been handed to the shard's leader", "shard", e.shard, "leader", e.leader, "common_timestamp", e.common)
		e.onFinished()
	}
}

// openComparison takes over from rows, if there are any. The leader's rows must not precede timestamp.
func (e *divergedExport) openComparison(timestamp kv.Timestamp) {
	e.comparison = &rowComparison{
		localShard: e.localShard, pacers: e.pacers, stats: e.stats, findSource: func() kv.NodeID { return e.leader }, isSameSite: true,
		snapshot: e.snapshot, maxTimestamp: timestamp, onlyUnlistedDeletions: e.rows != nil,
	}
	if e.isExportedWhole = func(storage.Change) bool { return false }; e.rows != nil {
		e.isExportedWhole, e.rows = e.rows.IsExportedWhole, nil
	}
}

// readComparedPage follows each exchange of the comparison. After a failed one, it first looks for the leader again.
func (e *divergedExport) readComparedPage() {
	if e.getFetcher() == nil && len(e.comparison.keys) == 0 {
		e.setRequest(nil)
		e.leader, e.nextSend = 0, e.env.Now()+timing.DivergedExportInterval
		return
	}
	comparison, isExportedWhole := e.comparison, e.isExportedWhole
	e.startRowPageJob(func(byteLimit int) ([]storage.Change, bool, error) {
		changes, hasMore, err := comparison.ReadPage(byteLimit)
		return slices.DeleteFunc(changes, isExportedWhole), hasMore, err
	})
}

func (e *divergedExport) startRowPageJob(readChanges func(byteLimit int) (changes []storage.Change, hasMore bool, err error)) {
	var page []*wire.LostBatch
	var hasMore bool
	wallTime, scratch := e.state.GetWallTime(e.snapshot.Timestamp()), e.scratch.Clone()
	e.jobs.run(func() error {
		changes, more, err := readChanges(lostRowPageBytes)
		lost, unknown := splitUnknownChanges(changes, e.unknownUpTo)
		for index, part := range [][]storage.Change{lost, unknown} {
			if encoded := encodeLostChanges(part); len(encoded) > 0 {
				page = append(page, &wire.LostBatch{OutcomeUnknown: index > 0, Batch: &wire.ChangeBatch{WallTime: wallTime, Commits: scratch.Compress(nil, encoded)}})
			}
		}
		hasMore = more
		return err
	}, func() {
		switch {
		case hasMore:
		case e.rows != nil && e.rows.MayLackDeletions():
			e.openComparison(e.common)
		default:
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
		r.exports.diverged = newDivergedExport(r, nil, func() {})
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
			r.exports.diverged = newDivergedExport(r, unappliedEntries, func() {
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

// receiveDiffResponse passes response to the comparisons too. Each fetcher ignores the other transfers.
func (s *replicaSet) receiveDiffResponse(from kv.NodeID, response *wire.DiffResponse) {
	shard := kv.ShardID(response.Shard)
	for _, r := range append(s.listStoppedDiverged(), s.byShard[shard]) {
		if r != nil && r.shard == shard && r.exports.diverged.getFetcher() != nil {
			r.exports.diverged.getFetcher().Receive(response)
		}
	}
	s.receive(from, response)
}

func (s *replicaSet) listStoppedDiverged() []*replica {
	return slices.DeleteFunc(slices.Clone(s.diverged), func(r *replica) bool { return slices.Contains(s.closing, r) })
}
