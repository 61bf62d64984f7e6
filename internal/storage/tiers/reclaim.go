package tiers

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// planReclaimingMerge returns the full merge of the partition whose deletions free the largest share of it, among those
// whose output is estimated at maxOutputBytes or less. It ignores the budget of the upper runs, which only
// further batches could exceed. The plan has no inputs if no such partition has deletions.
func (version *Version) planReclaimingMerge(maxOutputBytes int64, poll func() error) (mergePlan, error) {
	// While an older Version keeps replaced tables, another merge may only take more space.
	if version.stats.IsBehind || version.tree.GetDiskBytes() > version.sumFileBytes() {
		return mergePlan{}, nil
	}
	var best *partition
	var bestShare float64
	for index := range version.partitions {
		p := &version.partitions[index]
		if share := p.estimateDeletedShare(); share > bestShare && int64((1-share)*float64(sumBytes(p.runs))) <= maxOutputBytes {
			best, bestShare = p, share
		}
	}
	if best == nil {
		var err error
		if best, err = version.findPartitionByLiveBytes(maxOutputBytes, poll); err != nil {
			return mergePlan{}, err
		}
	}
	plan := mergePlan{isFull: true, sequence: version.sequence}
	if best != nil {
		plan.addInput(best, 0, len(best.runs))
	}
	return plan, nil
}

// findPartitionByLiveBytes returns a partition with deletions whose other rows take at most maxOutputBytes, or nil.
// It reads the partitions, because the share of deleted rows is far below that of their bytes if they are the large ones.
func (version *Version) findPartitionByLiveBytes(maxOutputBytes int64, poll func() error) (*partition, error) {
	for index := range version.partitions {
		if p := &version.partitions[index]; p.estimateDeletedShare() > 0 {
			if liveBytes, err := p.measureLiveBytes(poll); err != nil || liveBytes <= maxOutputBytes {
				return p, err
			}
		}
	}
	return nil, nil
}

// measureLiveBytes returns the uncompressed size of the rows that a full merge of p would keep. It reads p once per newest run.
func (p *partition) measureLiveBytes(poll func() error) (int64, error) {
	if cached := p.runs[0].liveBytes.Load(); cached > 0 {
		return cached, nil
	}
	if err := p.load(); err != nil {
		return 0, err
	}
	var changes merger
	changes.open(selectRuns(p.runs, p.Range), p.Range, table.SequentialAccess)
	defer changes.close()
	liveBytes := int64(runOverheadBytes)
	for change := changes.next(); change != nil; change = changes.next() {
		if err := poll(); err != nil {
			return 0, err
		}
		if change.Kind != kv.Delete {
			liveBytes += int64(len(change.Key) + len(change.Value) + entryOverheadBytes)
		}
	}
	if changes.err != nil {
		return 0, changes.err
	}
	p.runs[0].liveBytes.Store(liveBytes)
	return liveBytes, nil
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
