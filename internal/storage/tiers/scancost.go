package tiers

import "slices"

// A short scan across hash tags seeks in every run. Once the seeks in some runs have cost as much as
// merging them does, they are merged, which at most doubles the cost of either choice. See journal/short-scans.md.
const (
	// A merge rewrites this many bytes in the CPU time of one seek, in the page cache and on the disk.
	bytesPerCachedSeek = 400
	bytesPerDiskSeek   = 4000
	// bytesPerPassedDeletion does so for a deletion and the row that it hides.
	bytesPerPassedDeletion = 32
	// mergeOverheadBytes stands for the syncs and the manifest of a merge.
	mergeOverheadBytes = 2 << 20
	// maxShortScanEntryCount is where decoding starts to cost more than the seeks.
	maxShortScanEntryCount = 512
)

// recordSeeks counts a short scan that has read runs.
func (p *partition) recordSeeks(runs []run) {
	for _, r := range runs {
		r.seekCount.Add(1)
	}
	p.seekCount.Add(int64(max(len(runs)-1, 0)))
}

// countCostlyRuns returns how many of the newest runs of p scans have paid to merge.
func (version *Version) countCostlyRuns(p *partition) (runCount int) {
	bytesPerSeek := int64(bytesPerCachedSeek)
	if version.tree.environment.Reader.UsesQueue() {
		bytesPerSeek = bytesPerDiskSeek
	}
	fullMergeBytes := sumBytes(p.runs) + mergeOverheadBytes
	if len(p.runs) > 1 && p.seekCount.Load()*bytesPerSeek > fullMergeBytes ||
		p.passedDeletionCount.Load()*bytesPerPassedDeletion > fullMergeBytes && slices.ContainsFunc(p.runs, run.mayHaveDeletions) {
		return len(p.runs)
	}
	var byteCount, seekCount, maxSeekCount int64
	for index, r := range p.getUpperRuns() {
		count := r.seekCount.Load()
		byteCount, seekCount, maxSeekCount = byteCount+r.byteCount, seekCount+count, max(maxSeekCount, count)
		// The merged run would have taken the seeks of one of them.
		if (seekCount-maxSeekCount)*bytesPerSeek > byteCount+mergeOverheadBytes {
			runCount = index + 1
		}
	}
	return runCount
}
