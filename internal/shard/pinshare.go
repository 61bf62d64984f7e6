package shard

import "github.com/jinhai-freight/plimsoll/internal/base/wire"

// A holder gets pinShareFactor/(pinShareFactor+1) of the unreserved pins that the other holders have left.
const pinShareFactor = 2

// hasReachedShare reports whether holder has its share of the pins, or its own limit. An administrator has neither.
// It applies only to new pins, because the stored ones may have been granted while the share was larger.
func (t *pinTable) hasReachedShare(holder *wire.PinHolder) bool {
	if holder.GetIsAdministrator() || holder.GetName() == "" {
		return false
	}
	freeCount, holderCount := maxPinCount-reservedPinCount, 0
	for _, p := range t.pins {
		if p.Holder.GetIsAdministrator() {
			continue
		}
		if freeCount--; p.Holder.GetName() == holder.Name {
			holderCount++
		}
	}
	return holderCount >= pinShareFactor*freeCount || holder.MaxPinCount != 0 && holderCount >= int(holder.MaxPinCount)
}
