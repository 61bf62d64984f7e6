// Package changehistory serves a replica's commits to change feeds.
//
// The history has no files of its own. The commits above the checkpoint come from the
// delta, and older ones from a replay of the log, as far back as the log is retained.
//
// Invariants:
//   - A feed holds back no checkpoint and no log segment. One that is too slow expires.
//   - A request can be repeated, or sent to another replica, at any time.
//   - A reply covers one incarnation, and only timestamps that the replica has applied.
//   - Log reads, filtering and encoding run as jobs, at most one per feed.
package changehistory

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/incarnation"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// maxCursorCount bounds the feeds that one replica serves at a time.
const maxCursorCount = 256

// Log is the applied part of the replica's log, as multiraft.AppliedLog describes it.
type Log interface {
	GetFirstIndex() uint64
	Read(index uint64, maxBytes int, apply func(data []byte) error) (uint64, error)
}

// JobRunner runs job outside the loop, and then done on it.
type JobRunner func(job, done func())

// Source answers the wire.FetchChanges requests to one replica.
type Source struct {
	env     actor.Env
	state   *shardstate.State
	runJob  JobRunner
	cursors []*cursor
}

// cursor is what a Source keeps for one feed.
type cursor struct {
	feedID    uint64
	lastUse   time.Duration
	isRunning bool
	// reader is nil while the feed is above the checkpoint. A running job owns it.
	reader *logReader
	// byteCount is the memory of reader after its last job.
	byteCount int
}

// NewSource returns the Source of the replica with state.
func NewSource(env actor.Env, state *shardstate.State, runJob JobRunner) *Source {
	return &Source{env: env, state: state, runJob: runJob}
}

// GetStart returns the timestamp above which the history has every commit, and its wall time or zero.
func (s *Source) GetStart(log Log) (kv.Timestamp, int64) {
	start := max(s.state.CheckpointTimestamp(), s.getChain().GetOldestProvable())
	if points := s.listSeekPoints(log); len(points) > 0 && kv.Timestamp(points[0].Timestamp) <= start {
		start = kv.Timestamp(points[0].Timestamp)
		// The first points of a new shard have no wall time.
		if index := slices.IndexFunc(points, func(point *wire.SeekPoint) bool { return point.WallTime != 0 }); index >= 0 {
			return start, points[index].WallTime
		}
	}
	return start, s.state.GetWallTime(start)
}

func (s *Source) getChain() incarnation.Chain { return s.state.GetHistory().Incarnations }

func (s *Source) listSeekPoints(log Log) []*wire.SeekPoint {
	points, oldest := s.state.ListSeekPoints(log.GetFirstIndex()), uint64(s.getChain().GetOldestProvable())
	return points[sort.Search(len(points), func(index int) bool { return points[index].Timestamp >= oldest }):]
}

// RemoveCursor frees the reader of a feed that has ended.
func (s *Source) RemoveCursor(feedID uint64) {
	s.cursors = slices.DeleteFunc(s.cursors, func(c *cursor) bool { return !c.isRunning && c.feedID == feedID })
}

// RemoveIdleCursors frees the readers of the feeds that have not asked for timeout.
func (s *Source) RemoveIdleCursors(timeout time.Duration) {
	s.cursors = slices.DeleteFunc(s.cursors, func(c *cursor) bool { return !c.isRunning && s.env.Now()-c.lastUse >= timeout })
}

// GetUsedBytes returns the memory of the log readers.
func (s *Source) GetUsedBytes() (byteCount int) {
	for _, c := range s.cursors {
		byteCount += c.byteCount
	}
	return byteCount
}

// Serve answers request, now or after a job. It starts a log reader only if reserveReader returns true.
func (s *Source) Serve(from kv.NodeID, request *wire.FetchChanges, log Log, reserveReader func() bool) {
	after, applied := kv.Timestamp(request.After), s.state.Applied()
	reply := request.NewReply(wire.Changes_UNAVAILABLE)
	reply.IsBehind = applied < kv.Timestamp(request.UpTo)
	switch {
	case s.state.Mode().Timeline != request.Timeline || s.state.IsStale() || reply.IsBehind && applied <= after:
	case request.WallTime != 0:
		s.findTimestamp(request, log, reply)
	default:
		chain := s.getChain()
		reply.UpTo = uint64(min(kv.Timestamp(request.UpTo), applied, chain.GetSpanEnd(after+1)))
		reply.PreviousIncarnation, reply.Incarnation = chain.GetRecordedID(after), chain.GetRecordedID(kv.Timestamp(reply.UpTo))
		if s.fetchCommits(from, request, log, reserveReader, reply) {
			return
		}
	}
	s.sendReply(from, request, reply)
}

// sendReply addresses the gateway of a feed, or the leader of a recovered shard.
func (s *Source) sendReply(to kv.NodeID, request *wire.FetchChanges, reply *wire.Changes) {
	if !request.Filter.GetIsForRecovery() {
		s.env.Send(to, reply)
		return
	}
	history := s.state.DescribeHistory(kv.Timestamp(reply.After), kv.Timestamp(reply.UpTo))
	s.env.Send(to, &wire.RecoveryChanges{Shard: reply.Shard, Changes: reply, History: history})
}

// findTimestamp answers a request with a wall time.
func (s *Source) findTimestamp(request *wire.FetchChanges, log Log, reply *wire.Changes) {
	reply.Status = wire.Changes_EXPIRED
	consider := func(timestamp kv.Timestamp, wallTime int64) {
		if wallTime < request.WallTime && (wallTime != 0 || timestamp == 0) {
			reply.Status, reply.UpTo = wire.Changes_FOUND, max(reply.UpTo, min(uint64(timestamp), request.UpTo))
		}
	}
	for _, point := range s.listSeekPoints(log) {
		consider(kv.Timestamp(point.Timestamp), point.WallTime)
	}
	for timestamp, wallTime := range s.state.ListWallTimes(s.state.CheckpointTimestamp()) {
		consider(timestamp, wallTime)
	}
}

// fetchCommits returns true if a job will send a reply. Otherwise reply is complete.
func (s *Source) fetchCommits(from kv.NodeID, request *wire.FetchChanges, log Log, reserveReader func() bool, reply *wire.Changes) bool {
	c := s.findOrAddCursor(request.FeedId)
	if c == nil || c.isRunning {
		return c != nil
	}
	if after := kv.Timestamp(request.After); after >= max(s.state.CheckpointTimestamp(), s.getChain().GetOldestProvable()) {
		c.reader, c.byteCount = nil, 0
		commits := selectCommits(s.state, request, reply)
		if len(commits) > 0 {
			s.startJob(from, request, c, reply, func() error { reply.Commits = encodeCommits(commits, request.Filter); return nil })
		}
		return len(commits) > 0
	}
	if start, _ := s.GetStart(log); !s.positionReader(c, request, log, reserveReader) {
		if kv.Timestamp(request.After) < start {
			reply.Status, reply.UpTo = wire.Changes_EXPIRED, min(reply.UpTo, uint64(start))
		}
		return false
	}
	reader := c.reader
	reply.UpTo = min(reply.UpTo, uint64(s.state.CheckpointTimestamp()))
	s.startJob(from, request, c, reply, func() error { return reader.fetchCommits(log, request, reply) })
	return true
}

func (s *Source) findOrAddCursor(feedID uint64) *cursor {
	index := slices.IndexFunc(s.cursors, func(c *cursor) bool { return c.feedID == feedID })
	if index < 0 {
		if index = len(s.cursors); index == maxCursorCount {
			return nil
		}
		s.cursors = append(s.cursors, &cursor{feedID: feedID})
	}
	s.cursors[index].lastUse = s.env.Now()
	return s.cursors[index]
}

// positionReader gives c a reader at or before the start of request, and returns false if it cannot.
func (s *Source) positionReader(c *cursor, request *wire.FetchChanges, log Log, reserveReader func() bool) bool {
	points := s.listSeekPoints(log)
	count := sort.Search(len(points), func(index int) bool { return points[index].Timestamp > request.After })
	current := generation{s.state.Mode().Timeline, s.state.GetRollbackCount()}
	// A reader can continue after the log has lost its seek point.
	if c.reader != nil && c.reader.canContinue(current, request.After) && (count == 0 || points[count-1].LogIndex <= c.reader.logIndex) {
		return true
	}
	if c.reader, c.byteCount = nil, 0; count == 0 || !reserveReader() {
		return false
	}
	point := points[count-1]
	c.reader, c.byteCount = &logReader{replay: s.state.NewReplay(point), generation: current, logIndex: point.LogIndex}, readerOverheadBytes
	return true
}

func (s *Source) startJob(from kv.NodeID, request *wire.FetchChanges, c *cursor, reply *wire.Changes, job func() error) {
	var err error
	c.isRunning = true
	s.runJob(func() { err = job() }, func() {
		c.isRunning, c.lastUse = false, s.env.Now()
		if err != nil {
			c.reader, c.byteCount, reply.Status = nil, 0, wire.Changes_UNAVAILABLE
			if !errors.Is(err, wal.ErrCompacted) {
				s.env.Logger().Warn("cannot read the change history", "shard", reply.Shard, "error", err)
			}
		}
		if c.reader != nil {
			c.byteCount = readerOverheadBytes + c.reader.replay.GetBufferedBytes()
		}
		s.sendReply(from, request, reply)
	})
}
