package tiers

// The measurements behind these values are in journal/partitioned-tiers.md.
const (
	// An epoch of tier 1 is fanIn batches, and an epoch of tier 2 is fanIn of those.
	// When an epoch ends, each partition merges the upper runs that it got meanwhile.
	minFanIn    = 32
	fanInSpread = 13
	// maxOldRunCount bounds a partition's runs from ended epochs of tier 2. Only a large Tree with few writes reaches it.
	maxOldRunCount = 32

	// maxWeighedRowBytes caps the average row in weighRun. With larger rows, filters take little memory anyway.
	maxWeighedRowBytes = 256
	// minUpperBudgetBytes saves a small Tree from rewriting its bottoms at the end of each epoch.
	minUpperBudgetBytes = 128 << 20
	// maxOpenEpochBytes of the current epoch do not count as upper runs.
	maxOpenEpochBytes = 256 << 20

	// A partition's size is that of the Tree divided by targetPartitionCount, within these bounds.
	// It limits the time and the extra disk space of one merge.
	targetPartitionCount = 32
	minPartitionBytes    = 64 << 20
	maxPartitionBytes    = 2 << 30
	// An ascending load makes smaller partitions, which save it a merge.
	appendedPartitionDivisor = 128
	minAppendedBytes         = 1 << 20
	// maxTableEntryCount bounds the memory that building a filter takes.
	maxTableEntryCount = 16 << 20
	// A tier merge takes partitions until it has tierMergeBytes of input. They share an output table until that has sharedTableBytes.
	tierMergeBytes   = 128 << 20
	sharedTableBytes = 8 << 20
	largeBatchBytes  = 16 << 20

	// The false positives of all runs add up, while the memory is in the large ones. So a run gets
	// more bits per key if it is from a batch that is not large, or is smallRunDivisor times smaller than its partition.
	filterBitsPerKey      = 11
	smallFilterBitsPerKey = 18
	smallRunDivisor       = 200

	// A Tree is behind or stalled if one partition has that many runs from its last recentBatchCount batches.
	recentBatchCount = 128
	behindRunCount   = 64
	stallRunCount    = 96
	// maxRunCount stalls a Tree whatever the age of the runs.
	maxRunCount = 176
	// urgentRunMargin is the number of runs before a stall at which merges begin to be urgent.
	urgentRunMargin = 40
)

func (tree *Tree) getTargetPartitionBytes(stats Stats) int64 {
	scale := tree.environment.ScaleSize
	return min(max(stats.BottomBytes/targetPartitionCount, scale(minPartitionBytes)), scale(maxPartitionBytes))
}

// getMinAppendedBytes grows with the Tree, which bounds the partitions of an ascending load.
func (tree *Tree) getMinAppendedBytes() int64 {
	scale := tree.environment.ScaleSize
	return min(max(tree.GetStats().BottomBytes/appendedPartitionDivisor, scale(minAppendedBytes)), scale(minPartitionBytes))
}

// epoch is a range of sequence numbers. Tier 0 is the epoch of tier 1 that has not ended.
type epoch struct{ tier, index uint64 }

// getEpoch returns the longest ended epoch that includes the sequence number of r.
func (version *Version) getEpoch(r run) epoch {
	fanIn, position := version.tree.fanIn, max(r.Sequence, 1)-1
	switch {
	case position/fanIn/fanIn < version.sequence/fanIn/fanIn:
		return epoch{2, position / fanIn / fanIn}
	case position/fanIn < version.sequence/fanIn:
		return epoch{1, position / fanIn}
	}
	return epoch{}
}

// isMostlyDead reports whether r keeps a table on disk that most other partitions have dropped.
func (version *Version) isMostlyDead(r run) bool {
	return 4*version.liveBytes[r.file] < r.BlockBytes && version.getEpoch(r).tier > 0
}

// findDueRuns returns the newest runs of p that need a tier merge, as p.runs[start:end].
func (version *Version) findDueRuns(p *partition) (start, end int) {
	upper := p.getUpperRuns()
	for ; start < len(upper); start = end {
		current := version.getEpoch(upper[start])
		for end < len(upper) && version.getEpoch(upper[end]) == current {
			end++
		}
		if current.tier > 0 && end-start > 1 || version.isMostlyDead(upper[start]) {
			return start, end
		}
		if current.tier == 2 && len(upper)-start > maxOldRunCount {
			// The result of an earlier such merge takes part once the others are as large.
			for end = start + maxOldRunCount/2; end < len(upper) && upper[end].byteCount <= sumBytes(upper[start:end]); {
				end++
			}
			return start, end
		}
	}
	return 0, 0
}

// countEntries estimates the entries of r.
func (r run) countEntries() float64 {
	return float64(r.EntryCount) * float64(r.byteCount) / float64(r.BlockBytes)
}

// weighRun returns what an upper run of p takes of the budget. That is the mean of its size and the size of as
// many average rows, since disk space depends on the one and filters on the other, plus the rows that it may delete.
func (version *Version) weighRun(p *partition, r run) int64 {
	bottom := p.runs[len(p.runs)-1]
	deletedShare := min(r.countEntries()*float64(r.DeletionCount)/float64(r.EntryCount)/bottom.countEntries(), 1)
	return (r.byteCount+int64(r.countEntries()*version.averageRowBytes))/2 + int64(deletedShare*float64(bottom.byteCount))
}

// getExcessBytes returns by how much the upper runs exceed their budget.
func (version *Version) getExcessBytes(bottomBytes int64) int64 {
	var upperBytes, openEpochBytes int64
	for _, p := range version.partitions {
		for _, r := range p.getUpperRuns() {
			weight := version.weighRun(&p, r)
			if upperBytes += weight; version.getEpoch(r).tier == 0 {
				openEpochBytes += weight
			}
		}
	}
	return max(upperBytes-min(openEpochBytes, version.tree.environment.ScaleSize(maxOpenEpochBytes))-version.getUpperBudget(bottomBytes), 0)
}

func (version *Version) getUpperBudget(bottomBytes int64) int64 {
	return max(int64(float64(bottomBytes)*version.upperShare), version.tree.environment.ScaleSize(minUpperBudgetBytes))
}

// getUrgentExcessBytes returns the excess at which merges stop yielding the disk. In a large Tree that is a quarter of the budget.
func (version *Version) getUrgentExcessBytes(bottomBytes int64) int64 {
	budgetBytes := version.getUpperBudget(bottomBytes)
	return min(budgetBytes, max(budgetBytes/4, version.tree.environment.ScaleSize(2*maxOpenEpochBytes)))
}

func (l *layout) computeAverageRowBytes() float64 {
	var byteCount, entryCount float64
	for _, p := range l.partitions {
		for _, bottom := range p.runs[len(p.getUpperRuns()):] {
			byteCount, entryCount = byteCount+float64(bottom.byteCount), entryCount+bottom.countEntries()
		}
	}
	return min(byteCount/max(entryCount, 1), maxWeighedRowBytes)
}

func (version *Version) computeStats() Stats {
	stats := Stats{TableCount: len(version.files), PartitionCount: len(version.partitions)}
	var maxRecentRunCount int
	for _, p := range version.partitions {
		upperBytes := sumBytes(p.getUpperRuns())
		stats.UpperBytes += upperBytes
		stats.BottomBytes += sumBytes(p.runs) - upperBytes
		stats.MaxRunCount = max(stats.MaxRunCount, len(p.runs))
		start, end := version.findDueRuns(&p)
		stats.DebtBytes += sumBytes(p.runs[start:end])
		for index, r := range p.runs {
			if r.Sequence+recentBatchCount > version.sequence {
				maxRecentRunCount = max(maxRecentRunCount, index+1)
			}
		}
	}
	// Only a merge that is due can end a stall.
	stats.IsStalled = stats.DebtBytes > 0 && (maxRecentRunCount >= stallRunCount || stats.MaxRunCount >= maxRunCount)
	stats.IsBehind = stats.IsStalled || stats.DebtBytes > 0 && maxRecentRunCount >= behindRunCount
	excessBytes := version.getExcessBytes(stats.BottomBytes)
	if stats.Urgency = float64(excessBytes) / float64(version.getUrgentExcessBytes(stats.BottomBytes)); stats.DebtBytes > 0 {
		stats.Urgency = max(stats.Urgency, 1-float64(min(stallRunCount-maxRecentRunCount, maxRunCount-stats.MaxRunCount))/urgentRunMargin)
	}
	// A partition's upper runs are twice the average when it is merged.
	stats.DebtBytes += int64(float64(excessBytes) * (1 + 2*version.upperShare) / (2 * version.upperShare))
	return stats
}

// planMerge returns the merge that is most urgent. It has no inputs if none is due.
func (version *Version) planMerge() mergePlan {
	// Full merges come first, since each saves the tier merges of its partition.
	if !version.stats.IsBehind && version.getExcessBytes(version.stats.BottomBytes) > 0 {
		return version.planFullMerge(version.choosePartition())
	}
	if plan := version.planTierMerge(); len(plan.inputs) > 0 {
		return plan
	}
	for index, p := range version.partitions {
		runCount := version.countCostlyRuns(&p)
		if len(p.runs) > 0 && (runCount == len(p.runs) || version.isMostlyDead(p.runs[len(p.runs)-1])) {
			return version.planFullMerge(index)
		}
		if runCount > 0 {
			plan := mergePlan{sequence: p.runs[0].Sequence}
			plan.addInput(&p, 0, runCount)
			return plan
		}
	}
	return mergePlan{}
}

// choosePartition returns the index of the partition whose full merge has the best ratio of benefit to cost.
//
// For a given budget, the fewest bytes are rewritten if each partition's share is proportional
// to the square root of its bottom times its write rate. That holds if this score is the same at every merge.
func (version *Version) choosePartition() (bestIndex int) {
	var bestScore float64
	for index, p := range version.partitions {
		var score float64
		for _, r := range p.getUpperRuns() {
			bottom := p.runs[len(p.runs)-1]
			score += float64(version.weighRun(&p, r)) * float64(version.sequence-bottom.Sequence+1) / float64(bottom.byteCount)
		}
		if score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// planFullMerge takes the partition at index, and smaller neighbours that fit in one partition with it.
func (version *Version) planFullMerge(index int) mergePlan {
	partitions, targetBytes := version.partitions, version.tree.getTargetPartitionBytes(version.stats)
	start, end, totalBytes := index, index+1, sumBytes(partitions[index].runs)
	tryJoin := func(neighbour partition) bool {
		byteCount := sumBytes(neighbour.runs)
		if byteCount > max(min(totalBytes, targetBytes-totalBytes), 0) {
			return false
		}
		totalBytes += byteCount
		return true
	}
	for start > 0 && tryJoin(partitions[start-1]) {
		start--
	}
	for end < len(partitions) && tryJoin(partitions[end]) {
		end++
	}
	plan := mergePlan{isFull: true, sequence: version.sequence}
	for _, p := range partitions[start:end] {
		plan.addInput(&p, 0, len(p.runs))
	}
	return plan
}

// planTierMerge takes the due runs of the newest epoch that has any.
func (version *Version) planTierMerge() (plan mergePlan) {
	var newest *run
	for index, p := range version.partitions {
		start, end := version.findDueRuns(&p)
		if start == end {
			continue
		}
		// A full merge then costs little more.
		if 3*sumBytes(p.runs[start:end]) >= 2*sumBytes(p.runs) {
			return version.planFullMerge(index)
		}
		if newest == nil || p.runs[start].Sequence > newest.Sequence {
			newest = &p.runs[start]
		}
	}
	for _, p := range version.partitions {
		if start, end := version.findDueRuns(&p); start < end && version.getEpoch(p.runs[start]) == version.getEpoch(*newest) {
			plan.sequence = newest.Sequence
			if plan.addInput(&p, start, end); plan.inputBytes >= version.tree.environment.ScaleSize(tierMergeBytes) {
				break
			}
		}
	}
	return plan
}
