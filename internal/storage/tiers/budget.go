package tiers

import "github.com/jinhai-freight/plimsoll/internal/storage/table"

// Full merges hold the upper runs at a share of the bottoms, which bounds the space of overwritten rows and the memory
// of filters. The larger share saves over a quarter of the merges' writes. See journal/storage-cost.md.
const minUpperShare, maxUpperShare = 0.15, 0.30

// computeUpperShare returns maxUpperShare while the node has the disk space and the cache for it. The result falls
// gradually as either runs out, because a step would make the full merges of all trees urgent at once.
func (tree *Tree) computeUpperShare() float64 {
	usage, err := tree.environment.FS.GetDiskUsage(tree.directory)
	if err != nil {
		return minUpperShare
	}
	// At maxUpperShare, the free space is at least twice what the larger share takes.
	diskHeadroom := float64(usage.AvailBytes) / (2 * (maxUpperShare - minUpperShare) * float64(max(usage.UsedBytes, 1)))
	cacheHeadroom := tree.environment.Cache.GetSpareShare() / table.MinBlockShare
	return minUpperShare + (maxUpperShare-minUpperShare)*min(max(min(diskHeadroom, cacheHeadroom), 0), 1)
}
