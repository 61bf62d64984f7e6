package tiers

import (
	"slices"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// Purge is a request to remove, from all tables, the entries of a range that were deleted or overwritten before it.
// It first merges the partitions of the range in key order. Then it rewrites the tables that
// still have such entries, because other partitions list them. Only its getters are safe for concurrent use.
type Purge struct {
	keys kv.Range
	// unmerged is the part of keys whose partitions have yet to be merged, unless hasMergedAll is set.
	unmerged     kv.Range
	hasMergedAll bool
	// staleFiles are the tables with dead entries of keys, as of the last of those merges.
	staleFiles []*file

	doneBytes, remainingBytes atomic.Int64
	isDone                    atomic.Bool
	// replacedFiles belongs to HasReplacedTables once isDone is set.
	replacedFiles []*file
}

// NewPurge returns a Purge of keys, for CompactionOptions.
func (tree *Tree) NewPurge(keys kv.Range) *Purge {
	purge, version := &Purge{keys: keys, unmerged: keys}, tree.AcquireVersion()
	defer version.Release()
	purge.remainingBytes.Store(purge.estimateRemainingBytes(version))
	return purge
}

// GetProgress returns the input of the finished merges and an estimate of the others', and whether the current Version is purged.
func (purge *Purge) GetProgress() (doneBytes, remainingBytes int64, isDone bool) {
	isDone = purge.isDone.Load()
	return purge.doneBytes.Load(), purge.remainingBytes.Load(), isDone
}

// HasReplacedTables reports whether an older Version still keeps a table that was replaced when purge became done.
// It requires that purge is done, and one caller at a time.
func (tree *Tree) HasReplacedTables(purge *Purge) bool {
	version := tree.AcquireVersion()
	defer version.Release()
	purge.replacedFiles = slices.DeleteFunc(purge.replacedFiles, func(f *file) bool {
		_, isOnDisk := tree.openFiles.Load(f)
		// It may have belonged to a batch that was not yet applied.
		return !isOnDisk || version.liveBytes[f] > 0
	})
	return len(purge.replacedFiles) > 0
}

func (purge *Purge) estimateRemainingBytes(version *Version) (total int64) {
	for _, f := range purge.staleFiles {
		total += version.liveBytes[f]
	}
	for _, p := range version.partitions {
		if _, overlaps := p.Intersect(purge.unmerged); overlaps && !purge.hasMergedAll {
			total += sumBytes(p.runs)
		}
	}
	return total
}

// planMerge returns the next merge, and the space for its output. The plan has no inputs once purge is done.
func (purge *Purge) planMerge(version *Version, poll func() error) (_ mergePlan, outputBytes int64, _ error) {
	defer func() { purge.remainingBytes.Store(purge.estimateRemainingBytes(version)) }()
	for !purge.hasMergedAll {
		p, err := version.loadPartition(purge.unmerged.Start)
		if err != nil {
			return mergePlan{}, 0, err
		}
		keys, _ := p.Intersect(purge.unmerged)
		runs, err := selectRunsWithEntries(p.runs, keys)
		if err != nil {
			return mergePlan{}, 0, err
		}
		if len(runs) > 1 || slices.ContainsFunc(runs, run.mayHaveDeletions) {
			plan := version.planPartitionMerge(p)
			sample, err := version.sampleDeletedRows(p, minSampleCount, poll)
			return plan, sample.estimateLiveBytes(plan.inputBytes), err
		}
		purge.skipPartition(p)
	}
	if purge.staleFiles == nil {
		if err := purge.findStaleFiles(version, poll); err != nil {
			return mergePlan{}, 0, err
		}
	}
	for _, f := range purge.staleFiles {
		if liveBytes, isListed := version.liveBytes[f]; isListed {
			return version.planRewrite(f), liveBytes, nil
		}
	}
	for key := range version.tree.openFiles.Range {
		if f := key.(*file); version.liveBytes[f] == 0 {
			purge.replacedFiles = append(purge.replacedFiles, f)
		}
	}
	purge.isDone.Store(true)
	return mergePlan{}, 0, nil
}

// finishMerge follows the commit of a result of planMerge.
func (purge *Purge) finishMerge(plan *mergePlan) {
	purge.doneBytes.Add(plan.inputBytes)
	if purge.remainingBytes.Store(max(purge.remainingBytes.Load()-plan.inputBytes, 0)); plan.isFull {
		purge.skipPartition(plan.inputs[0].partition)
	}
}

func (purge *Purge) skipPartition(p *partition) {
	purge.unmerged.Start, purge.hasMergedAll = p.End, len(p.End) == 0 || !purge.keys.Contains(p.End)
}

func (purge *Purge) findStaleFiles(version *Version, poll func() error) error {
	stale := []*file{}
	for _, f := range version.files {
		for _, p := range version.partitions {
			keys, overlaps := p.Intersect(purge.keys)
			if !overlaps || p.findRun(f) >= 0 {
				continue
			}
			if err := poll(); err != nil {
				return err
			}
			if hasEntry, err := f.hasEntry(keys); err != nil {
				return err
			} else if hasEntry {
				stale = append(stale, f)
				break
			}
		}
	}
	purge.staleFiles = stale
	return nil
}

func selectRunsWithEntries(runs []run, keys kv.Range) (selected []run, _ error) {
	for _, r := range runs {
		if hasEntry, err := r.hasEntry(keys); err != nil {
			return nil, err
		} else if hasEntry {
			selected = append(selected, r)
		}
	}
	return selected, nil
}

// hasEntry reports whether f has an entry of keys, be it live or dead.
func (f *file) hasEntry(keys kv.Range) (bool, error) {
	if err := f.LoadIndex(); err != nil || !f.Overlaps(keys) {
		return false, err
	}
	var changes merger
	changes.open([]run{{file: f}}, keys, table.RandomAccess)
	defer changes.close()
	return changes.next() != nil, changes.err
}
