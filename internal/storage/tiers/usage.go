package tiers

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// EstimateRangeBytes returns the size of the runs' parts in keys. It reads only the indexes and blocks of the partitions at the ends of keys.
func (tree *Tree) EstimateRangeBytes(keys kv.Range) (total int64, err error) {
	version := tree.AcquireVersion()
	defer version.Release()
	for _, p := range version.partitions {
		overlap, overlaps := p.Intersect(keys)
		if !overlaps {
			continue
		}
		if bytes.Equal(overlap.Start, p.Start) && bytes.Equal(overlap.End, p.End) {
			total += sumBytes(p.runs)
			continue
		}
		for _, r := range p.runs {
			meter := newRunMeter(r.file)
			part, err := meter.measureRun(overlap)
			if meter.close(); err != nil {
				return 0, err
			}
			total += part.byteCount
		}
	}
	return total, nil
}
