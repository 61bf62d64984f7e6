package shardstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A checkpoint stores the outcomes since the previous one as a chunk of metadata. A chunk is the
// concatenated journals or, from deployment version 2 on, a packed form of two thirds the size.

const (
	outcomesKeyPrefix   = "outcomes/"
	packedKeySuffix     = "/packed"
	packedFormatVersion = 1
	// A packed outcome starts with the bytes of its ID that are not the epoch.
	packedIDBytes = 10
)

var errTruncatedChunk = errors.New("the chunk of outcomes is truncated")

type outcomeChunk struct {
	key string
	// highest bounds the expiry timestamps of the outcomes.
	highest kv.Timestamp
}

// outcomeChunks describes the chunks in the base.
type outcomeChunks []outcomeChunk

// restore inserts the outcomes of a stored chunk into table.
func (chunks *outcomeChunks) restore(meta storage.Meta, table *outcomeTable) error {
	chunk := outcomeChunk{key: meta.Key}
	insert := func(id kv.TxnID, result outcome) {
		table.insert(id, result)
		chunk.highest = max(chunk.highest, getExpiry(id, result))
	}
	var err error
	if strings.HasSuffix(meta.Key, packedKeySuffix) {
		err = unpackOutcomes(meta.Value, insert)
	} else {
		visitJournal(meta.Value, func(_ []byte, id kv.TxnID, result outcome) { insert(id, result) })
	}
	*chunks = append(*chunks, chunk)
	return err
}

// removeExpired appends the deletions of the chunks that lie wholly below gcThreshold.
func (chunks *outcomeChunks) removeExpired(metadata []storage.Meta, gcThreshold kv.Timestamp) []storage.Meta {
	*chunks = slices.DeleteFunc(*chunks, func(chunk outcomeChunk) bool {
		if chunk.highest < gcThreshold {
			metadata = append(metadata, storage.Meta{Key: chunk.key})
		}
		return chunk.highest < gcThreshold
	})
	return metadata
}

// add makes checkpoint store the journals of marks.
func (chunks *outcomeChunks) add(checkpoint *storage.Checkpoint, marks []*mark) {
	var journals [][]byte
	for _, m := range marks {
		if len(m.outcomes) > 0 {
			journals = append(journals, m.outcomes)
		}
	}
	if len(journals) == 0 {
		return
	}
	newest := marks[len(marks)-1]
	key := fmt.Sprintf("%s%016x%s", outcomesKeyPrefix, newest.state.Position.Index, packedKeySuffix)
	*chunks = append(*chunks, outcomeChunk{key, newest.highestExpiry})
	checkpoint.AddMeta(func() storage.Meta { return storage.Meta{Key: key, Value: packOutcomes(journals...)} })
}

// packOutcomes encodes the epoch of each ID relative to the previous one. The counter of the commit
// timestamp plus one follows, or zero for an abort. A commit adds its epoch relative to the ID's, and its fingerprint.
func packOutcomes(journals ...[]byte) []byte {
	byteCount := 0
	for _, journal := range journals {
		byteCount += len(journal)
	}
	packed := append(make([]byte, 0, 1+byteCount/4*3), packedFormatVersion)
	var previous kv.Epoch
	for _, journal := range journals {
		visitJournal(journal, func(element []byte, id kv.TxnID, result outcome) {
			packed = append(packed, element[kv.TxnIDBytes-packedIDBytes:kv.TxnIDBytes]...)
			packed, previous = binary.AppendVarint(packed, int64(id.Epoch()-previous)), id.Epoch()
			if result.commitTimestamp == 0 {
				packed = append(packed, 0)
				return
			}
			epoch := result.commitTimestamp.Epoch()
			packed = binary.AppendUvarint(packed, uint64(result.commitTimestamp-epoch.Timestamp())+1)
			packed = binary.BigEndian.AppendUint64(binary.AppendVarint(packed, int64(epoch-id.Epoch())), uint64(result.fingerprint))
		})
	}
	return packed
}

// unpackOutcomes reverses packOutcomes.
func unpackOutcomes(packed []byte, visit func(kv.TxnID, outcome)) error {
	if len(packed) == 0 {
		return errTruncatedChunk
	}
	if packed[0] != packedFormatVersion {
		return fmt.Errorf("format version %d is not supported; this version reads %d", packed[0], packedFormatVersion)
	}
	var epoch kv.Epoch
	for rest := packed[1:]; len(rest) > 0; {
		if len(rest) < packedIDBytes {
			return errTruncatedChunk
		}
		epochChange, epochLength := binary.Varint(rest[packedIDBytes:])
		counter, counterLength := binary.Uvarint(rest[packedIDBytes+max(epochLength, 0):])
		if epochLength <= 0 || counterLength <= 0 {
			return errTruncatedChunk
		}
		epoch += kv.Epoch(epochChange)
		id, result := kv.NewTxnID(epoch, binary.BigEndian.Uint16(rest), binary.BigEndian.Uint64(rest[2:])), outcome{}
		if rest = rest[packedIDBytes+epochLength+counterLength:]; counter > 0 {
			epochOffset, length := binary.Varint(rest)
			if length <= 0 || len(rest) < length+8 {
				return errTruncatedChunk
			}
			result.commitTimestamp = (epoch + kv.Epoch(epochOffset)).Timestamp() + kv.Timestamp(counter-1)
			result.fingerprint, rest = kv.Fingerprint(binary.BigEndian.Uint64(rest[length:])), rest[length+8:]
		}
		visit(id, result)
	}
	return nil
}
