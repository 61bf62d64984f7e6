package reconcile

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// settledEntries maps the mark key of each entry that is known to be settled to the key
// of one of its chunks, or to nil if it has been purged.
type settledEntries map[string][]byte

func getMarkKeyOfRow(key []byte) []byte {
	return slices.Concat(key[:entryPrefixBytes], []byte(markSuffix))
}

// planMerge returns the commit that writes rows, except those that would replace a mark or
// undo a purge. Its conditions fail if settled is outdated, or if a standby's chunk would replace a row.
func planMerge(rows []*pb.Mutation, settled settledEntries) (mutations []*pb.Mutation, conditions []*pb.Condition) {
	dismissed, written := map[string]bool{}, map[string]bool{}
	for _, row := range rows {
		mark := getMarkKeyOfRow(row.Key)
		if bytes.Equal(row.Key, mark) {
			dismissed[string(mark)] = true
		}
		switch chunk, isSettled := settled[string(mark)]; {
		case !isSettled:
			conditions = append(conditions, &pb.Condition{Kind: pb.Condition_ABSENT, Key: mark})
			if row.Kind == pb.Mutation_DELETE && !dismissed[string(mark)] {
				// The purge followed an apply that is lost, so the entry is pending again.
				continue
			}
		case chunk == nil || bytes.Equal(row.Key, mark):
			continue
		default:
			conditions = append(conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: chunk})
		}
		if isStandbyChunk(row.Key, row.Value) {
			if written[string(row.Key)] {
				continue
			}
			conditions = append(conditions, &pb.Condition{Kind: pb.Condition_ABSENT, Key: row.Key})
		}
		mutations, written[string(row.Key)] = append(mutations, row), true
	}
	return mutations, conditions
}

// commitRows writes the next rows of s. It repeats them after any error, even an unknown outcome.
func (c *Collector) commitRows(s *source) {
	rowCount := 0
	for byteCount := 0; rowCount < min(len(s.rows), maxCommitRows) && byteCount < maxCommitBytes; rowCount++ {
		byteCount += len(s.rows[rowCount].Value)
	}
	mutations, conditions := planMerge(s.rows[:rowCount], s.settled)
	request := c.newCommitRequest(mutations)
	request.Commit.Conditions = conditions
	c.commitCount++
	c.callGateway(&s.task, request, func(response *pb.Response) {
		switch c.commitCount--; {
		case response.Error == nil:
			s.rows, s.settled = s.rows[rowCount:], nil
		case response.Error.Code == pb.Error_CONDITION_FAILED:
			rows := s.rows[:rowCount]
			c.dropMergedStandbyChunks(s, rows, func() { c.findSettledEntries(s, rows) })
		}
	})
}

// findSettledEntries replaces s.settled by the state of the entries of rows. After an
// error the result is partial, so the next commit fails a condition and repeats the search.
func (c *Collector) findSettledEntries(s *source, rows []*pb.Mutation) {
	marks := make([][]byte, len(rows))
	for index, row := range rows {
		marks[index] = getMarkKeyOfRow(row.Key)
	}
	marks = slices.CompactFunc(marks, bytes.Equal)
	s.settled = settledEntries{}
	c.callGateway(&s.task, &pb.Request{Get: &pb.GetRequest{Keys: marks, ReadPoint: c.newReadPoint()}}, func(response *pb.Response) {
		var found [][]byte
		for index, value := range response.GetGet().GetValues() {
			if value.Version != 0 {
				found = append(found, marks[index])
			}
		}
		c.findChunks(s, found)
	})
}

// findChunks adds the entries with the given marks to s.settled, one at a time.
func (c *Collector) findChunks(s *source, marks [][]byte) {
	if len(marks) == 0 {
		return
	}
	mark := marks[0]
	scan := &pb.ScanRequest{Range: &pb.KeyRange{Start: mark[:entryPrefixBytes], End: mark}, Limit: 1, ReadPoint: c.newReadPoint()}
	c.callGateway(&s.task, &pb.Request{Scan: scan}, func(response *pb.Response) {
		switch {
		case response.Error != nil:
			return
		case len(response.Scan.Rows) > 0:
			s.settled[string(mark)] = bytes.Clone(response.Scan.Rows[0].Key)
		default:
			s.settled[string(mark)] = nil
		}
		c.findChunks(s, marks[1:])
	})
}

// MayLackDismissals reports whether the primary with the given state and status may still merge dismissals from the other site.
func MayLackDismissals(state *wire.SiteState, status *pb.SiteStatus) bool {
	// In the other states, the old primary has caught up, or has been replaced or detached.
	isAwaited := state.GetLimitState() == wire.LimitState_LIMIT_CATCHING_UP || state.GetLimitState() == wire.LimitState_LIMIT_SUSPENDED
	_, hasRejoined := wire.ListDescendants(state.GetRemote().GetTimelines(), state.GetMode().GetTimeline())
	// A site that has caught up can still hold lost batches. Tombstones are recorded until the last one is merged.
	mayHoldLostBatches := isAwaited || state.GetTombstoneState() == wire.Timeline_RECORDING
	return status.GetUnmergedLostBatchCount() > 0 || isAwaited && !hasRejoined || mayHoldLostBatches && status.GetUnreportedShardCount() > 0
}

func isLogKey(key []byte) bool {
	return len(key) == keyBytes && bytes.HasPrefix(key, []byte(keyPrefix))
}

// DropKeptEntries returns lost without the rows that it has merged for commits up to cut that timelines contains.
// `site detach` needs it, because the new deployment's collector lacks timelines.
func DropKeptEntries(lost *wire.LostBatch, timelines []*wire.Timeline, cut kv.Timestamp) *wire.LostBatch {
	commits, err := lost.Batch.DecodeCommits()
	if err != nil || lost.Diverged || !slices.ContainsFunc(commits, writesLog) {
		// The collector reports a batch that does not decode.
		return lost
	}
	timelines = append(slices.Clone(timelines), &wire.Timeline{ForkTimestamp: uint64(cut)})
	var encoded []byte
	for _, commit := range commits {
		if writesLog(commit) {
			if commit.Mutations = moveChunks(commit.Mutations, lost, timelines); len(commit.Mutations) == 0 {
				continue
			}
		}
		encoded = kv.AppendCommit(encoded, commit)
	}
	lost = lost.CloneVT()
	if lost.Batch.Commits = nil; len(encoded) > 0 {
		lost.Batch.Commits = new(wire.Scratch).Compress(nil, encoded)
	}
	return lost
}

// moveChunks applies moveChunk to each of mutations that puts a chunk, and retains the others.
func moveChunks(mutations kv.Mutations, lost *wire.LostBatch, timelines []*wire.Timeline) (moved kv.Mutations) {
	for mutation := range mutations.All() {
		isRetained := true
		if row := (&pb.Row{Key: mutation.Key, Value: mutation.Payload}); mutation.Kind == kv.Put && isLogKey(row.Key) && !isMark(row) {
			mutation.Payload, isRetained = moveChunk(row, lost, timelines)
		} else if isLogKey(row.Key) && isMark(row) {
			isRetained = !isMarkOfKeptCommit(row.Key, lost, timelines)
		}
		if isRetained {
			moved = moved.Append(mutation)
		}
	}
	return moved
}

// appendMergedRows appends the writes to the log by which commit, which is in lost, has added,
// dismissed and purged entries. It leaves out the marks of applies, whose writes are lost with them.
func appendMergedRows(rows []*pb.Mutation, lost *wire.LostBatch, timelines []*wire.Timeline, commit kv.Commit) []*pb.Mutation {
	for mutation := range commit.Mutations.All() {
		if !isLogKey(mutation.Key) {
			continue
		}
		var isMerged bool
		value, isMarkKey := mutation.Payload, bytes.HasSuffix(mutation.Key, []byte(markSuffix))
		if mutation.Kind != kv.Put {
			if !isMarkKey {
				rows = append(rows, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: mutation.Key})
			}
			continue
		}
		if isMarkKey {
			isMerged = bytes.Equal(value, []byte{byte(pb.LostTransaction_DISMISSED)}) && !isMarkOfKeptCommit(mutation.Key, lost, timelines)
		} else {
			value, isMerged = moveChunk(&pb.Row{Key: mutation.Key, Value: value}, lost, timelines)
		}
		if isMerged {
			rows = append(rows, &pb.Mutation{Kind: pb.Mutation_PUT, Key: mutation.Key, Value: value})
		}
	}
	return rows
}

// isMarkOfKeptCommit reports whether the mark with key, which a commit of lost has written, is that of a commit that timelines contains.
// moveChunk drops that entry's chunks, so the mark would stand for a purged entry. The request's mark covers an undecided entry in any case.
func isMarkOfKeptCommit(key []byte, lost *wire.LostBatch, timelines []*wire.Timeline) bool {
	id, err := decodeKey(key)
	fork := kv.Timestamp(lost.ForkTimestamp)
	if err != nil || lost.Diverged || id.timestamp <= fork || id.timestamp > failover.GetParentTimestampLimit(fork) {
		return false
	}
	// The commit is from the last timeline that both histories share, and these have followed that one.
	first := slices.IndexFunc(timelines, func(timeline *wire.Timeline) bool { return timeline.ForkTimestamp >= lost.ForkTimestamp })
	return first >= 0 && id.timestamp <= wire.FindLowestFork(timelines[first:])
}

// moveChunk returns the value that row, which a commit of lost has merged, takes in timelines.
// isLost is false if timelines contains the row's commit, or if the row is from a restore, which writes it again.
func moveChunk(row *pb.Row, lost *wire.LostBatch, timelines []*wire.Timeline) (value []byte, isLost bool) {
	id, keyErr := decodeKey(row.Key)
	chunk, chunkErr := decodeChunk(row)
	if keyErr != nil || chunkErr != nil {
		// Reading the log reports the row.
		return row.Value, true
	}
	fork := lost.ForkTimestamp
	if lost.Diverged {
		// timelines says nothing about the commits of another history.
		if lowerForkToCommon(chunk, getCommonTimestamp(lost)) {
			return wire.Marshal(chunk), true
		}
		return row.Value, true
	}
	// The ID of an undecided prepare has its fork, and not its vote.
	timestamp := cmp.Or(kv.Timestamp(chunk.VoteTimestamp), id.timestamp)
	// Both histories have lost a commit below the fork, even if a rollback has left its timestamp in timelines.
	isKept := uint64(timestamp) > fork && failover.IsInHistory(timelines, chunk.Timeline, timestamp)
	// Earlier releases stored no vote, so timestamp is only its lower bound.
	isVoteUnknown := chunk.OutcomeUnknown && chunk.VoteTimestamp == 0 && !chunk.Uncertain && !mayBeLive(chunk)
	isLowerBound := isVoteUnknown || chunk.VoteTimestamp != 0 && isCrossShard(chunk.Participants)
	if chunk.ForkTimestamp == 0 || isKept && !isLowerBound {
		return nil, false
	}
	if isKept && !mayBeLive(chunk) {
		chunk.Participants = markPossiblyLive(chunk.Participants)
	}
	chunk.ForkTimestamp, chunk.TimelineAbandoned = min(chunk.ForkTimestamp, fork), isAbandoned(wire.IncludeInheritedTimelines(timelines), chunk.Timeline)
	chunk.OriginalForkTimestamp = min(chunk.OriginalForkTimestamp, fork)
	lowerForkToCommon(chunk, getCommonTimestamp(lost))
	return wire.Marshal(chunk), true
}
