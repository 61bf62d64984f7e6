package sim

import (
	"bytes"
	"encoding/hex"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// hasOnlyUncertainKeptVote reports whether entry claims no loss, and has its write of key only from an uncertain vote
// at or below the fork. The database does not know that markers are unique, so their rows prove nothing about such a vote.
func (s *simulation) hasOnlyUncertainKeptVote(final finalState, entry *pb.LostTransaction, key []byte) (isFound bool) {
	if !entry.OutcomeUnknown || entry.Complete {
		return false
	}
	for _, row := range final.reconciliationRows {
		chunk := &wire.LostChunk{}
		if !bytes.Contains(row.Key, hex.AppendEncode(nil, entry.TransactionId)) || chunk.UnmarshalVT(row.Value) != nil || !bytes.Contains(chunk.Data, key) {
			continue
		}
		if !chunk.Uncertain || chunk.VoteTimestamp == 0 {
			return false
		}
		if limit, _ := final.timeline.getSharedLimit(s.monitor.timelines[chunk.Timeline]); kv.Timestamp(chunk.VoteTimestamp) > limit {
			return false
		}
		isFound = true
	}
	return isFound
}
