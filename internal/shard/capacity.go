package shard

import (
	"math/bits"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// A write of up to maxSmallWriteBytes may fill the deltas' budget. A larger one must stay within largeWritePercent of it.
	maxSmallWriteBytes = 16 << 10
	largeWritePercent  = 75
	// concurrentLargeWriteCount is the number of writes that gateways may admit before they hear of the first one's effect.
	concurrentLargeWriteCount = 8
	// Above lowOutcomeMemoryPercent of the outcomes' budget, gateways keep the rest for the callers that use little.
	lowOutcomeMemoryPercent = 75
	// maxExtraReadBytes is what a prepare may log at critical disk space, beyond a read and a condition for each key that it deletes.
	maxExtraReadBytes = 1 << 10
)

// capacity is what a worker's leaders accept. Its fields are those of wire.Leaders.
type capacity struct {
	writeFailure, validationFailure    wire.Failure
	acceptsDeletes, isOutcomeMemoryLow bool
	maxWriteBytes                      uint32
}

func (b *budgets) getCapacity() capacity {
	return capacity{b.checkCapacity(true), b.checkCapacity(false), b.acceptsOnlyDeletes(), b.isOutcomeMemoryLow(), b.getMaxWriteBytes()}
}

func (b *budgets) getOutcomeLimit() int { return b.totalBytes / 2 }

func (b *budgets) isOutcomeMemoryLow() bool {
	return b.outcomeBytes > b.getOutcomeLimit()/100*lowOutcomeMemoryPercent
}

// acceptsOnlyDeletes lets an operator free the disk space whose lack refuses other writes.
func (b *budgets) acceptsOnlyDeletes() bool {
	return b.isDiskSpaceLow && !b.isDeltaFull() && !b.deletionCredit.isExhausted()
}

// hasSpaceForReads reports whether the log may take the read keys and ranges of a cross-shard prepare, which its record holds.
// The remaining space is for deletes: a transaction without writes gets none, and one that mostly reads only the first half.
func (b *budgets) hasSpaceForReads(request *wire.Prepare) bool {
	if request.HasNoWrites && !isJobCheck(request) {
		return !b.isDiskSpaceLow
	}
	return !b.isDiskSpaceCritical || measureReadBytes(request) <= 2*len(request.Mutations)+maxExtraReadBytes
}

// isJobCheck reports whether request reads only a few job rows, as the commit does without which a deletion job cannot finish.
func isJobCheck(request *wire.Prepare) bool {
	return len(request.ReadRanges) == 0 && measureReadBytes(request) <= maxExtraReadBytes &&
		!slices.ContainsFunc(newClaim(request).ReadKeys, func(key []byte) bool { return !kv.IsJobKey(key) })
}

// measureReadBytes returns the size of the keys and ranges that request has read, without the ranges that it deletes.
func measureReadBytes(request *wire.Prepare) (byteCount int) {
	for _, key := range newClaim(request).ReadKeys {
		byteCount += len(key)
	}
	for _, keyRange := range request.ReadRanges[:max(len(request.ReadRanges)-int(request.DeletedRangeCount), 0)] {
		byteCount += len(keyRange.Start) + len(keyRange.End)
	}
	return byteCount
}

// hasSpaceForStream reports whether a node of the standby with state may receive batches. Deletes can free its space only if it takes
// the writes that precede them. From deployment version 5, the primary accepts no others once it has heard of the shortage.
func (b *budgets) hasSpaceForStream(state *wire.SiteState) bool {
	return !b.isDiskSpaceLow || !b.isDiskSpaceCritical && state.Allows(version.V5)
}

// getMaxWriteBytes falls as the deltas grow, so that large writes are refused before small ones.
// It is a power of two, which keeps announcements rare, or zero for no limit.
func (b *budgets) getMaxWriteBytes() uint32 {
	limit := max((b.deltaBytes/100*largeWritePercent-b.usedDeltaBytes)/concurrentLargeWriteCount, maxSmallWriteBytes)
	// Even with a small budget, the largest transaction must be accepted at some point.
	if limit >= kv.MaxTransactionBytes || b.usedDeltaBytes <= b.deltaBytes/4 {
		return 0
	}
	return 1 << bits.Len(uint(limit-1))
}

// checkMutations returns why a transaction with mutations cannot be accepted, or FAILURE_NONE.
// hasWrites includes its read marks, which take memory as deletes do.
func (b *budgets) checkMutations(mutations kv.Mutations, hasWrites bool) wire.Failure {
	return b.checkCapacity(hasWrites && (!b.acceptsOnlyDeletes() || !mutations.IsDeletion() || !b.deletionCredit.tryCharge(len(mutations))))
}
