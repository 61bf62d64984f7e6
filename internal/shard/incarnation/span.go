package incarnation

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// GetRecordedID returns the ID of the incarnation that covers timestamp, or zero unless every replica has recorded it.
func (chain Chain) GetRecordedID(timestamp kv.Timestamp) uint64 {
	if covering := chain.find(timestamp); covering.GetIsAlwaysRecorded() {
		return covering.Id
	}
	return 0
}

// GetSpanEnd returns the last timestamp that has the same incarnation as timestamp, as far as the chain knows.
func (chain Chain) GetSpanEnd(timestamp kv.Timestamp) kv.Timestamp {
	if next := chain.countBelow(timestamp); next < len(chain) {
		return kv.Timestamp(chain[next].Start)
	}
	return kv.MaxTimestamp
}

// GetOldestProvable returns the lowest timestamp whose incarnation the chain has not dropped for its length.
func (chain Chain) GetOldestProvable() kv.Timestamp {
	if len(chain) < maxChainLength {
		return 0
	}
	return kv.Timestamp(chain[0].Start) + 1
}
