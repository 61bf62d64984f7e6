package storage

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/keybloom"
)

const (
	// scannedKeysPerAbsentLoad is the most keys that are scanned to build a filter,
	// per load that it would have saved so far. A load costs about as much as 50.
	scannedKeysPerAbsentLoad = 500
	// filterGrowthFactor is the capacity of a new filter relative to its keys.
	filterGrowthFactor = 4
	// maxFilterBytes and storedBytesPerKey bound the scan that builds a filter, and so
	// the delay of its checkpoint, to a few seconds. A larger base is not scanned at all.
	maxFilterBytes    = 16 << 20
	storedBytesPerKey = 160
)

// keyFilter answers reads of absent keys, such as the condition of every insert,
// without a Load. It is a Bloom filter of all keys of the base, so it exists only
// while that fits in its budget. Checkpoints build and maintain it off the event
// loop, each on its own copy of this struct.
type keyFilter struct {
	// bloom is nil if there is no filter.
	bloom *keybloom.Filter
	// absentLoadCount counts the loads that a filter would have saved.
	absentLoadCount int
	// minKeyCount is a lower bound on the keys of the base, from an abandoned build.
	minKeyCount int
	// maxKeyCount is the number of keys that the budget allows.
	maxKeyCount int
}

// excludes reports whether the base certainly does not have key.
func (filter *keyFilter) excludes(key []byte) bool {
	return filter.bloom != nil && !filter.bloom.MayContain(key)
}

// beginCheckpoint returns the copy for a checkpoint, which later replaces filter.
func (filter *keyFilter) beginCheckpoint(budgetBytes int) keyFilter {
	next := *filter
	next.maxKeyCount = keybloom.ComputeCapacity(min(budgetBytes, maxFilterBytes))
	return next
}

// update adds the keys of changes before the checkpoint finishes.
func (filter *keyFilter) update(changes []Change) {
	if filter.bloom == nil {
		return
	}
	hashes := make([]uint64, 0, changeBatchCount)
	for _, change := range changes {
		if change.Kind != kv.Delete {
			hashes = append(hashes, keybloom.HashKey(change.Key))
		}
	}
	filter.bloom.Add(hashes)
}

// rebuildIfNeeded replaces a filter that is missing, full or well over its budget.
func (filter *keyFilter) rebuildIfNeeded(view View) error {
	// Half of the budget is left for growth.
	keyLimit := filter.maxKeyCount / 2
	if filter.bloom != nil {
		// The budget varies with the node's other memory, and each small drop must not cost a scan.
		if !filter.bloom.IsOverfull() && filter.bloom.GetCapacity() <= filter.maxKeyCount/2*3 {
			return nil
		}
	} else {
		keyLimit = min(keyLimit, filter.absentLoadCount*scannedKeysPerAbsentLoad)
	}
	filter.bloom = nil
	// An abandoned scan is repeated only with twice its limit.
	if keyLimit <= 2*filter.minKeyCount || view.EstimateBytes() > int64(keyLimit)*storedBytesPerKey {
		return nil
	}
	var hashes []uint64
	err := view.Scan(kv.Range{}, func(row kv.Row) bool {
		hashes = append(hashes, keybloom.HashKey(row.Key))
		return len(hashes) <= keyLimit
	})
	if err != nil || len(hashes) > keyLimit {
		filter.minKeyCount = keyLimit
		return err
	}
	capacity := min(filterGrowthFactor*len(hashes), filter.maxKeyCount)
	filter.bloom = keybloom.New(capacity)
	for batch := range slices.Chunk(hashes, changeBatchCount) {
		filter.bloom.Add(batch)
	}
	filter.absentLoadCount, filter.minKeyCount = 0, 0
	return nil
}
