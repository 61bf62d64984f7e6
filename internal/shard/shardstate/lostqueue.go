package shardstate

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// lostQueue holds the lost batches that the reconciliation log has not merged yet.
type lostQueue struct {
	// lost is immutable: it is replaced, never modified.
	lost             []*wire.LostBatch
	lastLostSequence uint64
}

// loss has the fields that the lost batches of one fork or rollback share.
type loss struct {
	timeline                                  uint64
	forkTimestamp                             kv.Timestamp
	isOutcomeUnknown, isDiverged, isUncertain bool
	isFromStandby                             bool
}

// LostBatches returns the commits that forks have moved out of the live state,
// ascending by sequence. The result is immutable.
func (q *lostQueue) LostBatches() []*wire.LostBatch { return q.lost }

func (q *lostQueue) saveLost(batch *wire.ChangeBatch, cause loss) {
	q.lastLostSequence++
	// Appending leaves the elements that a mark refers to unchanged.
	q.lost = append(q.lost, &wire.LostBatch{
		Sequence: q.lastLostSequence, ForkTimestamp: uint64(cause.forkTimestamp), Batch: batch, OutcomeUnknown: cause.isOutcomeUnknown, Diverged: cause.isDiverged,
		Uncertain: cause.isUncertain, FromStandby: cause.isFromStandby,
	})
}

// lowerCommonTimestamps records that the lost commits have not seen the kept history above common, whatever their forks are.
func (q *lostQueue) lowerCommonTimestamps(common kv.Timestamp) {
	q.lost = slices.Clone(q.lost)
	for index, lost := range q.lost {
		if lost.CommonTimestamp == nil || uint64(common) < *lost.CommonTimestamp {
			q.lost[index] = lost.CloneVT()
			q.lost[index].CommonTimestamp = new(uint64(common))
		}
	}
}

func (q *lostQueue) discardLost(sequence uint64) {
	q.lost = slices.DeleteFunc(slices.Clone(q.lost), func(lost *wire.LostBatch) bool { return lost.Sequence <= sequence })
}
