// Package reconcile keeps the reconciliation log: the transactions that a forced
// failover has removed from the database.
//
// A fork leaves lost batches in the shards of both sites. The Collector merges
// them into a system key range on the primary, and Log reads and settles the
// entries there.
//
// Invariants:
//   - A row's key depends only on the commit timestamp, the transaction's ID and fingerprint,
//     and the shard, so merging a commit again, or the other site's copy of it, changes nothing.
//     Undecided prepares lack that timestamp, so Summarize moves them to their commit's entry.
//     It also joins the commits of one request in two histories, as does every apply.
//   - A commit that the current timeline contains is never merged. One vote of a cross-shard
//     transaction does not prove that, so its part is merged, and is an entry unless the votes or the rows refute the loss.
//   - A shard discards a lost batch only after both sites hold its rows. It replaces
//     a base with lost rows only by one that makes its site's next cut include them.
//   - An entry's fork is below the first commit on its shards that the kept history has and its own lacks.
//   - Entries count as one history only if their primary has exported all of them, or their standby has.
//   - An entry's mutations and its mark are written in one transaction, on the
//     condition that neither it nor its request has a mark.
//   - The entries that write one key are applied in commit order, unless the writes are Adds.
//     Each apply is conditional on the key's receipt, which names the last applied position.
//   - A fork that loses a merge merges its rows again, because their batches may have been discarded.
//   - A merge neither replaces a mark nor undoes a purge.
//   - From a fork until none of its entries can be pending, deletions of keys and of ranges leave tombstones.
//     Without them, an absent key counts as deleted since the fork. For as long, the reads and
//     conditions of commits with writes leave marks. Without those, every key counts as read since the fork.
//   - This package's own transactions never become entries. If a failover loses
//     an apply, it loses the mark with it, and the original entry is pending again.
//     A dismissal succeeds only once the standby has it. One that is lost earlier is merged.
//     Until then, the entries that it may concern need an explicit overwrite.
//   - A settlement reads and writes on one timeline.
package reconcile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A row's key is keyPrefix, the entry's hash tag in hexadecimal, a closing brace,
// a shard and a chunk index. So entries ascend by timestamp, and each is on one shard.
const (
	keyPrefix = kv.ReconciliationKeyPrefix + "{"
	tagBytes  = 8 + kv.TxnIDBytes + 8
	// entryPrefixBytes is the length of the part of a key that an entry's rows share.
	entryPrefixBytes = len(keyPrefix) + 2*tagBytes + 1
	keyBytes         = entryPrefixBytes + 4
	// markSuffix takes the place of the shard and the chunk index in the row that
	// holds the state of a settled entry, as one byte.
	markSuffix = "\xff\xff\xff\xff"
	// fromStandbyMarkBit is set in the mark of a purged, applied entry that only the standby has exported.
	fromStandbyMarkBit = 0x80

	// uncertainIndexBit is set in the chunk index of an uncertain part, which must not replace a certain copy.
	uncertainIndexBit = 0x8000

	formatVersion = 1
	// maxChunkBytes keeps a row below kv.MaxValueBytes.
	maxChunkBytes = 1 << 20
)

// KeyRange returns the system keys that hold the reconciliation log.
func KeyRange() kv.Range { return kv.PrefixRange([]byte(keyPrefix)) }

func newTransactionID(epoch kv.Epoch, random uint64) []byte {
	return kv.NewReservedTxnID(epoch, uint32(random>>32)).Append(nil)
}

// entryID identifies a lost transaction. It leaves out the timeline, because the
// two sites can hold the same commit under different timelines.
type entryID struct {
	timestamp   kv.Timestamp
	transaction kv.TxnID
	// fingerprint separates the requests that have used one transaction ID (C7).
	fingerprint kv.Fingerprint
}

func (id entryID) String() string {
	return fmt.Sprintf("%d-%v-%016x", uint64(id.timestamp), id.transaction, uint64(id.fingerprint))
}

func parseEntryID(text string) (entryID, error) {
	timestampText, rest, _ := strings.Cut(text, "-")
	transactionText, fingerprintText, _ := strings.Cut(rest, "-")
	fingerprint, fingerprintErr := strconv.ParseUint(fingerprintText, 16, 64)
	timestamp, timestampErr := strconv.ParseUint(timestampText, 10, 64)
	encoded, encodingErr := hex.DecodeString(transactionText)
	transaction, isValid := kv.DecodeTxnID(encoded)
	if timestampErr != nil || encodingErr != nil || fingerprintErr != nil || !isValid {
		return entryID{}, fmt.Errorf("entry ID %q is not a commit timestamp, 32 hexadecimal digits and 16 more, separated by hyphens", text)
	}
	return entryID{kv.Timestamp(timestamp), transaction, kv.Fingerprint(fingerprint)}, nil
}

// CompareIDs orders entry IDs by the commit order, and malformed ones first.
func CompareIDs(left, right string) int {
	leftID, _ := parseEntryID(left)
	rightID, _ := parseEntryID(right)
	return cmp.Or(cmp.Compare(leftID.timestamp, rightID.timestamp), leftID.transaction.Compare(rightID.transaction))
}

// getPrefix returns the prefix of the entry's keys.
func (id entryID) getPrefix() []byte {
	tag := binary.BigEndian.AppendUint64(make([]byte, 0, tagBytes), uint64(id.timestamp))
	tag = binary.BigEndian.AppendUint64(id.transaction.Append(tag), uint64(id.fingerprint))
	key := append(make([]byte, 0, keyBytes), keyPrefix...)
	return append(hex.AppendEncode(key, tag), '}')
}

func (id entryID) getMarkKey() []byte { return append(id.getPrefix(), markSuffix...) }

func encodeMark(state pb.LostTransaction_State, isOnlyFromStandby bool) []byte {
	if isOnlyFromStandby && state == pb.LostTransaction_APPLIED {
		return []byte{byte(state) | fromStandbyMarkBit}
	}
	return []byte{byte(state)}
}

// decodeMark is the inverse of encodeMark.
func decodeMark(value []byte) (_ pb.LostTransaction_State, isOnlyFromStandby bool) {
	return pb.LostTransaction_State(value[0] &^ fromStandbyMarkBit), value[0]&fromStandbyMarkBit != 0
}

func decodeKey(key []byte) (entryID, error) {
	if len(key) == keyBytes {
		if tag, err := hex.AppendDecode(nil, key[len(keyPrefix):entryPrefixBytes-1]); err == nil {
			const fingerprintOffset = 8 + kv.TxnIDBytes
			transaction, _ := kv.DecodeTxnID(tag[8:fingerprintOffset])
			return entryID{kv.Timestamp(binary.BigEndian.Uint64(tag)), transaction, kv.Fingerprint(binary.BigEndian.Uint64(tag[fingerprintOffset:]))}, nil
		}
	}
	return entryID{}, fmt.Errorf("key %q of the reconciliation log is malformed", key)
}

func decodePartShard(key []byte) kv.ShardID {
	return kv.ShardID(binary.BigEndian.Uint16(key[entryPrefixBytes:]))
}

// writesLog reports whether commit starts with a key of the log, as the export of such a row does.
func writesLog(commit kv.Commit) bool {
	for mutation := range commit.Mutations.All() {
		return bytes.HasPrefix(mutation.Key, []byte(keyPrefix))
	}
	return false
}

// markPossiblyLive adds a participant to a commit that the primary may have too. No shard reports for it, so the entry cannot be applied.
func markPossiblyLive(participants kv.ShardList) kv.ShardList {
	return append(kv.ShardList(nil).Append(kv.ControlGroup), participants...)
}

// isCrossShard reports whether participants has several shards, so that one vote is only a lower bound of the commit timestamp (T3).
func isCrossShard(participants kv.ShardList) bool {
	return len(slices.Collect(participants.All())) > 1
}

// hasKeptVote reports whether chunk is possibly live because the history contains its vote. Chunks that are marked for other reasons store no vote.
// An exported row with an unknown outcome stores its version there, but has the control group as its only participant.
func hasKeptVote(chunk *wire.LostChunk) bool {
	return mayBeLive(chunk) && chunk.VoteTimestamp != 0 && isCrossShard(chunk.Participants)
}

// unmarkKeptVote undoes markPossiblyLive if its reason was that the history contains chunk's vote.
// The caller must have another part of the transaction that is lost.
func unmarkKeptVote(chunk *wire.LostChunk) {
	if hasKeptVote(chunk) {
		chunk.Participants = bytes.TrimPrefix(chunk.Participants, markPossiblyLive(nil))
	}
}

// appendRows appends the writes that store shard's part of a commit of lost, which timeline has acknowledged.
func appendRows(rows []*pb.Mutation, shard uint32, lost *wire.LostBatch, timelines []*wire.Timeline, timeline uint64, commit kv.Commit) []*pb.Mutation {
	chunks := slices.Collect(slices.Chunk([]byte(commit.Mutations), maxChunkBytes))
	if len(chunks) == 0 {
		// The transaction only read from this shard, but the row shows that nothing is missing.
		chunks = [][]byte{nil}
	}
	id := entryID{commit.Timestamp, commit.ID, commit.Fingerprint}
	timeline = wire.FindClientTimeline(timelines, timeline, commit.Timestamp)
	var vote kv.Timestamp
	if lost.OutcomeUnknown && lost.Diverged {
		commit.Participants = markPossiblyLive(commit.Participants)
	} else if lost.OutcomeUnknown {
		// Each shard has its own vote, and the parts must share one entry.
		id.timestamp, vote = kv.Timestamp(lost.ForkTimestamp)+1, commit.Timestamp
	}
	for index, data := range chunks {
		if lost.Uncertain {
			index |= uncertainIndexBit
		}
		key := id.getPrefix()
		key = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(key, uint16(shard)), uint16(index))
		chunk := &wire.LostChunk{
			FormatVersion: formatVersion, Timeline: timeline, ForkTimestamp: lost.ForkTimestamp, WallTime: lost.Batch.FindWallTime(commit.Timestamp),
			Participants: commit.Participants, ChunkCount: uint32(len(chunks)), Data: data, VoteTimestamp: uint64(vote),
			OutcomeUnknown: lost.OutcomeUnknown || lost.Uncertain, Uncertain: lost.Uncertain, TimelineAbandoned: isAbandoned(timelines, timeline),
			FromStandby: lost.FromStandby, FollowsNoGap: lost.FollowsNoGap,
		}
		lowerForkToCommon(chunk, getCommonTimestamp(lost))
		rows = append(rows, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: wire.Marshal(chunk)})
	}
	return rows
}
