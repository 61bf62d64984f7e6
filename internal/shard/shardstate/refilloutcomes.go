package shardstate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// RefillOutcomes is a GC threshold, followed by the journal of the commits up to a refill's timestamp that the
// primary remembers (C4). It is empty if the primary runs an earlier release. Like the change stream, it has no aborts.
type RefillOutcomes []byte

const (
	gcThresholdBytes = 8
	// A row diff transfers RefillOutcomes as metadata entries of at most refillEntryBytes, which are not stored.
	refillKeyPrefix  = "refill-outcomes/"
	refillEntryBytes = 32 << 10
	// refillChunkKey stores the journal. It sorts before the keys of all later chunks.
	refillChunkKey = outcomesKeyPrefix + "0-refill"
)

// ExportOutcomes copies the outcomes for a refill at timestamp, which must be applied.
// It returns a function that encodes them for DecodeRefillOutcomes, and may run outside the loop.
func (s *State) ExportOutcomes(timestamp kv.Timestamp) func() []storage.Meta {
	type commitOutcome struct {
		id     kv.TxnID
		result outcome
	}
	var commits []commitOutcome
	s.outcomes.visitCommits(0, timestamp, func(commit kv.Commit) {
		commits = append(commits, commitOutcome{commit.ID, outcome{commit.Timestamp, commit.Fingerprint}})
	})
	gcThreshold := min(s.gcThreshold, timestamp)
	return func() (metadata []storage.Meta) {
		// An outcomeTable starts a bucket only for an ascending epoch.
		slices.SortFunc(commits, func(left, right commitOutcome) int { return left.id.Compare(right.id) })
		encoded := binary.BigEndian.AppendUint64(make([]byte, 0, gcThresholdBytes+len(commits)*outcomeBytes), uint64(gcThreshold))
		for _, commit := range commits {
			encoded = appendOutcome(encoded, commit.id, commit.result)
		}
		for value := range slices.Chunk(encoded, refillEntryBytes) {
			metadata = append(metadata, storage.Meta{Key: fmt.Sprintf("%s%08x", refillKeyPrefix, len(metadata)), Value: value})
		}
		return metadata
	}
}

// DecodeRefillOutcomes takes the metadata of a complete refill.
func DecodeRefillOutcomes(metadata []storage.Meta) (outcomes RefillOutcomes) {
	for _, meta := range metadata {
		if strings.HasPrefix(meta.Key, refillKeyPrefix) {
			outcomes = append(outcomes, meta.Value...)
		}
	}
	return outcomes
}

// split returns false if outcomes is empty or truncated.
func (outcomes RefillOutcomes) split() (gcThreshold kv.Timestamp, journal []byte, isComplete bool) {
	if len(outcomes)%outcomeBytes != gcThresholdBytes {
		return 0, nil, false
	}
	return kv.Timestamp(binary.BigEndian.Uint64(outcomes)), outcomes[gcThresholdBytes:], true
}
