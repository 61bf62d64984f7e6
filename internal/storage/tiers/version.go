package tiers

import (
	"sync"
	"sync/atomic"
)

// Version is an immutable state of a Tree. Keeping one costs the disk space of the
// tables that later merges replace, and their indexes and filters. It is safe for concurrent use.
type Version struct {
	layout
	tree  *Tree
	files []*file
	// contentID is equal in versions that differ only by merges.
	contentID uint64
	// liveBytes is the sum of the runs of each of files.
	liveBytes map[*file]int64
	stats     Stats
	// averageRowBytes is that of the bottoms.
	averageRowBytes float64
	// upperShare relates the budget of the upper runs to the bottoms.
	upperShare     float64
	getImageHeader func() []byte
	// isLoaded is set if no partition needs load.
	isLoaded       atomic.Bool
	referenceCount atomic.Int32
}

// Stats describes a Version.
type Stats struct {
	// BottomBytes and UpperBytes are the sizes of the runs.
	BottomBytes, UpperBytes    int64
	TableCount, PartitionCount int
	// MaxRunCount is the highest number of runs in one partition.
	MaxRunCount int
	// DebtBytes estimates the input of the merges that are due.
	DebtBytes int64
	// IsBehind asks for merges at full speed. IsStalled asks that no batch be added before they have run.
	IsBehind, IsStalled bool
	// Urgency grows from 0 to 1 as the Tree approaches a stall, or its upper runs exceed their budget.
	Urgency float64
}

func (tree *Tree) newVersion(content layout) *Version {
	version := &Version{layout: content, tree: tree, averageRowBytes: content.computeAverageRowBytes(), liveBytes: map[*file]int64{}}
	version.contentID, version.upperShare = tree.versionCount.Add(1), tree.computeUpperShare()
	for _, p := range content.partitions {
		for _, r := range p.runs {
			if _, isListed := version.liveBytes[r.file]; !isListed {
				r.referenceCount.Add(1)
				version.files = append(version.files, r.file)
			}
			version.liveBytes[r.file] += r.byteCount
		}
	}
	version.stats, version.getImageHeader = version.computeStats(), sync.OnceValue(version.encodeImageHeader)
	version.isLoaded.Store(tree.isLoaded.Load())
	return version.Acquire()
}

// Acquire adds a reference to a Version that the caller holds.
func (version *Version) Acquire() *Version {
	version.referenceCount.Add(1)
	return version
}

// AcquireMerged returns the current Version if only merges have led to it, and otherwise version. The caller must release it.
func (version *Version) AcquireMerged() *Version {
	version.tree.mutex.Lock()
	defer version.tree.mutex.Unlock()
	if current := version.tree.current; current.contentID == version.contentID {
		return current.Acquire()
	}
	return version.Acquire()
}

// Release drops a reference. It may block to delete files.
func (version *Version) Release() {
	if version.referenceCount.Add(-1) == 0 {
		version.tree.releaseFiles(version.files)
	}
}

// GetStats describes version.
func (version *Version) GetStats() Stats { return version.stats }

// loadPartition returns the partition of key, ready for reads.
func (version *Version) loadPartition(key []byte) (*partition, error) {
	p := &version.partitions[version.findPartition(key)]
	if version.isLoaded.Load() {
		return p, nil
	}
	return p, p.load()
}

// adjustFilters loads the filters of upper runs, without which a lookup would read every run.
// The filter of a bottom saves only the read for an absent key, so it is resident only while there is room.
func (version *Version) adjustFilters() error {
	isUpper := map[*file]bool{}
	for _, p := range version.partitions {
		for _, r := range p.getUpperRuns() {
			isUpper[r.file] = true
		}
	}
	for _, f := range version.files {
		switch spareBytes := version.tree.environment.Cache.GetSpareFilterBytes(); {
		case !f.HasIndex():
		case isUpper[f] || 2*f.GetMissingFilterBytes() <= spareBytes:
			if err := f.LoadFilter(); err != nil {
				return err
			}
		case spareBytes < 0:
			f.DropFilter()
		}
	}
	return nil
}
