package reconcile

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// DecodeEntries assembles the rows of KeyRange, in key order, into transactions.
// The rows must not end within an entry. ChangedKeys is left empty.
func DecodeEntries(rows []*pb.Row) ([]*pb.LostTransaction, error) {
	var entries []*pb.LostTransaction
	for group := range groupRowsByID(rows) {
		if !isEntry(group) {
			continue
		}
		entry, err := decodeEntry(group)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// DecodeEntryStream is DecodeEntries for the rows of a scan. It holds one entry at a time, and ends with the first error.
func DecodeEntryStream(rows iter.Seq2[*pb.Row, error]) iter.Seq2[*pb.LostTransaction, error] {
	return func(yield func(*pb.LostTransaction, error) bool) {
		var group []*pb.Row
		yieldGroup := func() bool {
			if len(group) == 0 || !isEntry(group) {
				return true
			}
			entry, err := decodeEntry(group)
			return yield(entry, err) && err == nil
		}
		for row, err := range rows {
			if err != nil {
				yield(nil, err)
				return
			}
			if len(group) > 0 && !isSameEntry(group[0].Key, row.Key) {
				if !yieldGroup() {
					return
				}
				group = nil
			}
			group = append(group, row)
		}
		yieldGroup()
	}
}

// groupRowsByID iterates over the runs of rows that share an entry ID.
func groupRowsByID(rows []*pb.Row) iter.Seq[[]*pb.Row] {
	return func(yield func([]*pb.Row) bool) {
		for start, end := 0, 1; start < len(rows); end++ {
			if end < len(rows) && isSameEntry(rows[start].Key, rows[end].Key) {
				continue
			}
			if !yield(rows[start:end]) {
				return
			}
			start = end
		}
	}
}

func isSameEntry(left, right []byte) bool {
	return len(left) >= entryPrefixBytes && bytes.HasPrefix(right, left[:entryPrefixBytes])
}

// part is one shard's share of an entry, while its chunks are being read.
type part struct {
	shard       kv.ShardID
	mutations   kv.Mutations
	chunkCount  uint32
	isUncertain bool
}

func decodeEntry(rows []*pb.Row) (*pb.LostTransaction, error) {
	id, err := decodeKey(rows[0].Key)
	if err != nil {
		return nil, err
	}
	entry := &pb.LostTransaction{
		Id: id.String(), TransactionId: id.transaction.Append(nil), CommitTimestamp: uint64(id.timestamp), State: pb.LostTransaction_PENDING,
	}
	var current part
	var participants kv.ShardList
	var completeShards []kv.ShardID
	var dependencies []kv.Dependency
	var votes []uint64
	var chunks []*wire.LostChunk
	hasDecidedPart, hasUncertainPart := false, false
	for index, row := range rows {
		if isMark(row) {
			entry.SettledTimestamp, entry.Purged = row.Version, len(rows) == 1
			entry.State, entry.OnlyFromStandby = decodeMark(row.Value)
			continue
		}
		chunk, err := decodeChunk(row)
		if err != nil {
			return nil, err
		}
		shard := decodePartShard(row.Key)
		if chunk.Uncertain && slices.Contains(completeShards, shard) {
			// The certain copy of the part precedes this one.
			continue
		}
		hasUncertainPart = hasUncertainPart || chunk.Uncertain
		// Shards that have rolled back can differ in their forks. The lowest hides no client's write.
		if index == 0 || chunk.ForkTimestamp < entry.ForkTimestamp {
			entry.Timeline, entry.ForkTimestamp = chunk.Timeline, chunk.ForkTimestamp
		}
		participants, votes, chunks = chunk.Participants, append(votes, getVoteBound(id, chunk)), append(chunks, chunk)
		hasDecidedPart = hasDecidedPart || !chunk.OutcomeUnknown
		entry.OutcomeUnknown = entry.OutcomeUnknown || chunk.OutcomeUnknown
		// The shard with the highest vote dates the commit. Another one can have learned of that timestamp only after a stall.
		if unixMs := time.Unix(0, chunk.WallTime).UnixMilli(); unixMs != 0 && (entry.CommitUnixMs == 0 || unixMs < entry.CommitUnixMs) {
			entry.CommitUnixMs = unixMs
		}
		if shard != current.shard || chunk.Uncertain != current.isUncertain {
			current = part{shard: shard, isUncertain: chunk.Uncertain}
		}
		current.mutations = append(current.mutations, chunk.Data...)
		if current.chunkCount++; current.chunkCount == chunk.ChunkCount {
			if err := current.mutations.Validate(); err != nil {
				return nil, fmt.Errorf("entry %v, shard %d: %w", id, current.shard, err)
			}
			entry.Mutations, completeShards = appendMutations(entry.Mutations, current.mutations), append(completeShards, current.shard)
			entry.FromJob = entry.FromJob || writesJobProgress(current.mutations)
			dependencies = append(dependencies, participants.Dependency())
		}
	}
	if slices.ContainsFunc(chunks, provesLoss) {
		for _, chunk := range chunks {
			unmarkKeptVote(chunk)
			participants = chunk.Participants
		}
	}
	entry.Complete = len(completeShards) > 0 && (hasDecidedPart || !hasUncertainPart) && !slices.ContainsFunc(chunks, mayBeLive)
	for shard := range participants.All() {
		if !slices.Contains(completeShards, shard) {
			entry.Complete = false
			// A row that was exported from a base names the control group, which has no part.
			if shard != kv.ControlGroup {
				entry.MissingShards = append(entry.MissingShards, uint32(shard))
			}
		}
	}
	// A yes vote on every shard is a commit, at the highest vote (T3).
	if entry.Complete && !hasDecidedPart {
		entry.CommitTimestamp = slices.Max(votes)
	}
	entry.OrderGroup = computeOrderGroup(chunks, entry.CommitTimestamp)
	entry.FollowsLostHistory = slices.ContainsFunc(chunks, func(chunk *wire.LostChunk) bool { return mayFollowLostHistory(chunk, entry.CommitTimestamp) })
	entry.OnlyFromStandby = entry.Purged && entry.OnlyFromStandby || slices.ContainsFunc(chunks, (*wire.LostChunk).GetFromStandby)
	entry.FollowsNoGap = len(chunks) > 0 && !slices.ContainsFunc(chunks, func(chunk *wire.LostChunk) bool { return !chunk.FollowsNoGap })
	entry.OutcomeUnknown = entry.OutcomeUnknown && !entry.Complete
	entry.Conditional = combineDependencies(dependencies, entry.Complete)
	// The progress row of a job is written, but is not among the entry's keys.
	hasAllWrites := entry.Complete && !entry.FromJob
	entry.ReadsOnlyWrittenKeys = hasAllWrites && entry.GetConditional() && !slices.ContainsFunc(dependencies, mayReadOtherKeys)
	return entry, nil
}

// mayBeLive reports whether markPossiblyLive has marked chunk as a part that the primary may have too.
func mayBeLive(chunk *wire.LostChunk) bool {
	return chunk.OutcomeUnknown && bytes.HasPrefix(chunk.Participants, kv.ShardList(nil).Append(kv.ControlGroup))
}

// provesLoss reports whether chunk is a decided part or a vote that the history does not contain.
func provesLoss(chunk *wire.LostChunk) bool {
	return !chunk.OutcomeUnknown || chunk.VoteTimestamp != 0 && !mayBeLive(chunk)
}

func writesJobProgress(mutations kv.Mutations) bool {
	for mutation := range mutations.All() {
		if kv.IsJobKeyOfAnyRelease(mutation.Key) {
			return true
		}
	}
	return false
}

// getVoteBound returns the vote in chunk, which is from an undecided prepare. If none was stored, it returns an
// upper bound. That is as good for the order, because the prepare's locks excluded later writes that do not commute.
func getVoteBound(id entryID, chunk *wire.LostChunk) uint64 {
	return cmp.Or(chunk.VoteTimestamp, uint64(failover.GetParentTimestampLimit(id.timestamp-1)))
}

// combineDependencies returns LostTransaction.Conditional for the dependencies of an entry's parts.
func combineDependencies(dependencies []kv.Dependency, isComplete bool) *bool {
	if slices.Contains(dependencies, kv.Conditional) || slices.Contains(dependencies, kv.ConditionalOnWrittenKeys) {
		return new(true)
	}
	if !isComplete || slices.ContainsFunc(dependencies, func(dependency kv.Dependency) bool { return dependency != kv.Unconditional }) {
		return nil
	}
	return new(false)
}

func mayReadOtherKeys(dependency kv.Dependency) bool {
	return dependency != kv.Unconditional && dependency != kv.ConditionalOnWrittenKeys
}

func isMark(row *pb.Row) bool {
	return bytes.HasSuffix(row.Key, []byte(markSuffix)) && len(row.Value) == 1
}

func decodeChunk(row *pb.Row) (*wire.LostChunk, error) {
	chunk := &wire.LostChunk{}
	if len(row.Key) != keyBytes || chunk.UnmarshalVTUnsafe(row.Value) != nil {
		return nil, fmt.Errorf("row %q of the reconciliation log is malformed", row.Key)
	}
	if chunk.FormatVersion > formatVersion {
		return nil, fmt.Errorf("row %q of the reconciliation log has format version %d, and this binary reads up to %d",
			row.Key, chunk.FormatVersion, formatVersion)
	}
	return chunk, nil
}

// appendMutations appends the public form of packed to mutations, without the tombstones that the shard added.
func appendMutations(mutations []*pb.Mutation, packed kv.Mutations) []*pb.Mutation {
	for source := range packed.All() {
		if kv.IsSystemKey(source.Key) {
			continue
		}
		mutation := &pb.Mutation{Kind: pb.Mutation_DELETE, Key: source.Key}
		switch source.Kind {
		case kv.Put:
			mutation.Kind, mutation.Value = pb.Mutation_PUT, source.Payload
		case kv.Add:
			operand := source.Operand()
			mutation.Kind, mutation.Amount = pb.Mutation_ADD, operand.Amount
			if operand.Minimum != math.MinInt64 {
				mutation.Minimum = &operand.Minimum
			}
			if operand.Maximum != math.MaxInt64 {
				mutation.Maximum = &operand.Maximum
			}
		}
		mutations = append(mutations, mutation)
	}
	return mutations
}
