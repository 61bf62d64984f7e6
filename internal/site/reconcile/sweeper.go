package reconcile

import (
	"bytes"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const sweepPageRows = 1000

// sweeper is the collector's position in the task that ends a tombstone state.
// While deletions are recorded, that is to find that no entry is pending, and then to delete the kept votes
// that no entry has needed. Once the tombstones are obsolete, it is to delete them.
type sweeper struct {
	task
	state wire.Timeline_TombstoneState
	// remaining has the keys that the task has not finished.
	remaining kv.Range
	// group ends with the row of the log before remaining.
	group rowGroup
	// keptVoteKeys has the ascending keys of the kept votes before remaining, except those in settled entries.
	// It is bounded by the prepares that were in doubt at a fork.
	keptVoteKeys [][]byte
	// finishedAt is zero until remaining is empty, and then the timestamp of the task's last step.
	finishedAt kv.Timestamp
	// mustMarkEnd holds until kv.RecordingEndKey is written. A standby learns only from that row that the recording ends.
	mustMarkEnd bool
}

// assignSweep returns state if its task has finished in all sites, so that no failover can undo it.
func (c *Collector) assignSweep(state wire.Timeline_TombstoneState) wire.Timeline_TombstoneState {
	switch s := c.sweeper; {
	case state == wire.Timeline_NONE:
		c.sweeper = nil
	case s == nil || s.state != state:
		c.sweeper = &sweeper{task: task{nextStep: c.env.Now() + timing.TombstoneSweepInterval}, state: state, remaining: KeyRange()}
		c.sweeper.mustMarkEnd = state == wire.Timeline_RECORDING && c.state.Allows(version.V5)
		if state == wire.Timeline_OBSOLETE {
			c.sweeper.remaining = kv.TombstoneRange()
		}
	case s.finishedAt != 0 && len(s.keptVoteKeys) == 0 && !s.mustMarkEnd && c.isInAllSites(s.finishedAt):
		return state
	}
	return wire.Timeline_NONE
}

func (c *Collector) advanceSweep() {
	s := c.sweeper
	if s == nil || s.isBusy || c.env.Now() < s.nextStep {
		return
	}
	if s.finishedAt != 0 && s.mustMarkEnd {
		c.markRecordingEnd(s)
		return
	}
	if s.finishedAt != 0 {
		c.deleteKeptVotes(s)
		return
	}
	c.callGateway(&s.task, &pb.Request{Scan: &pb.ScanRequest{
		Range: &pb.KeyRange{Start: s.remaining.Start, End: s.remaining.End}, Limit: sweepPageRows,
		ReadPoint: c.newReadPoint(),
	}}, func(response *pb.Response) {
		switch {
		case response.Error != nil || c.sweeper != s:
		case s.state == wire.Timeline_OBSOLETE:
			c.deleteTombstones(s, response.Scan)
		case s.skipSettledEntries(response.Scan):
			s.finishPage(response.Scan)
		default:
			s.nextStep = c.env.Now() + timing.TombstoneSweepInterval
		}
	})
}

// skipSettledEntries returns false, and rewinds to the entry, if page shows a pending one.
func (s *sweeper) skipSettledEntries(page *pb.ScanResponse) bool {
	isGroupComplete := len(page.NextKey) == 0
	for _, row := range page.Rows {
		if s.group.isPending() && !isSameEntry(s.group.lastKey, row.Key) {
			isGroupComplete = true
			break
		}
		if isKeptVote := s.group.addRow(row); isKeptVote {
			s.keptVoteKeys = append(s.keptVoteKeys, bytes.Clone(row.Key))
		} else if s.group.isSettled {
			s.forgetKeptVotesFrom(bytes.TrimSuffix(row.Key, []byte(markSuffix)))
		}
	}
	if !isGroupComplete || !s.group.isPending() {
		return true
	}
	if s.remaining.Start = s.group.lastOtherKey; s.remaining.Start == nil {
		s.remaining.Start = s.group.lastKey[:entryPrefixBytes]
	}
	s.group = rowGroup{}
	s.forgetKeptVotesFrom(s.remaining.Start)
	return false
}

func (s *sweeper) forgetKeptVotesFrom(start []byte) {
	count, _ := slices.BinarySearchFunc(s.keptVoteKeys, start, bytes.Compare)
	s.keptVoteKeys = s.keptVoteKeys[:count]
}

func (c *Collector) markRecordingEnd(s *sweeper) {
	c.callGateway(&s.task, c.newCommitRequest([]*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte(kv.RecordingEndKey)}}), func(response *pb.Response) {
		if response.Error == nil {
			s.mustMarkEnd, s.finishedAt = false, kv.Timestamp(response.Commit.CommitTimestamp)
		}
	})
}

// deleteKeptVotes deletes the next page of s.keptVoteKeys. Every lost part has been merged and settled by then.
func (c *Collector) deleteKeptVotes(s *sweeper) {
	count := min(len(s.keptVoteKeys), sweepPageRows)
	// The rest of a transaction's votes would be an entry.
	for count < len(s.keptVoteKeys) && isSameEntry(s.keptVoteKeys[count-1], s.keptVoteKeys[count]) {
		count++
	}
	deletions := make([]*pb.Mutation, count)
	if len(deletions) == 0 {
		return
	}
	for index := range deletions {
		deletions[index] = &pb.Mutation{Kind: pb.Mutation_DELETE, Key: s.keptVoteKeys[index]}
	}
	c.callGateway(&s.task, c.newCommitRequest(deletions), func(response *pb.Response) {
		if response.Error == nil {
			s.keptVoteKeys, s.finishedAt = s.keptVoteKeys[len(deletions):], kv.Timestamp(response.Commit.CommitTimestamp)
		}
	})
}

func (s *sweeper) finishPage(page *pb.ScanResponse) {
	if s.remaining.Start = page.NextKey; len(page.NextKey) == 0 {
		s.finishedAt = kv.Timestamp(page.ReadPoint.Timestamp)
	}
}

func (c *Collector) deleteTombstones(s *sweeper, page *pb.ScanResponse) {
	if len(page.Rows) == 0 {
		s.finishPage(page)
		return
	}
	deletions := make([]*pb.Mutation, len(page.Rows))
	for index, row := range page.Rows {
		deletions[index] = &pb.Mutation{Kind: pb.Mutation_DELETE, Key: row.Key}
	}
	c.callGateway(&s.task, c.newCommitRequest(deletions), func(response *pb.Response) {
		if response.Error == nil {
			s.finishPage(page)
		}
	})
}
