package tiers

// planReclaimingMerge returns the full merge of the partition whose deletions free the largest share of it, among those
// whose output is estimated at maxOutputBytes or less. It ignores the budget of the upper runs, which only
// further batches could exceed. The plan has no inputs if no such partition has deletions.
func (version *Version) planReclaimingMerge(maxOutputBytes int64) mergePlan {
	// While an older Version keeps replaced tables, another merge may only take more space.
	if version.stats.IsBehind || version.tree.GetDiskBytes() > version.sumFileBytes() {
		return mergePlan{}
	}
	var best *partition
	var bestShare float64
	for index := range version.partitions {
		p := &version.partitions[index]
		if share := p.estimateDeletedShare(); share > bestShare && int64((1-share)*float64(sumBytes(p.runs))) <= maxOutputBytes {
			best, bestShare = p, share
		}
	}
	plan := mergePlan{isFull: true, sequence: version.sequence}
	if best != nil {
		plan.addInput(best, 0, len(best.runs))
	}
	return plan
}

func (version *Version) sumFileBytes() (total int64) {
	for _, f := range version.files {
		total += f.FileBytes
	}
	return total
}

// estimateDeletedShare returns the share of the rows of p that its upper runs delete.
func (p *partition) estimateDeletedShare() float64 {
	var deletionCount, rowCount float64
	for index, r := range p.runs {
		runDeletionCount := r.countEntries() * float64(r.DeletionCount) / float64(r.EntryCount)
		if rowCount += r.countEntries() - runDeletionCount; index < len(p.runs)-1 {
			deletionCount += runDeletionCount
		}
	}
	return min(deletionCount/max(rowCount, 1), 1)
}
