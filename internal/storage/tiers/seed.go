package tiers

import (
	"errors"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// MarkAsSeed makes the image that of another deployment, whose versions mean nothing here. It must precede Append.
func (w *ImageWriter) MarkAsSeed() { w.isSeed = true }

// FinishSeed returns the Edit that drops the other deployment's system keys. It fails unless the image is complete or empty.
func (w *ImageWriter) FinishSeed() (*Edit, error) {
	if len(w.headerLine) > 0 && (w.header == nil || w.partitionCount < len(w.header.Partitions)) {
		return nil, errors.New("the image ends before its last table")
	}
	return &Edit{tree: w.tree, applyTo: func(draft *layout) error {
		var dropped []partition
		for _, p := range draft.clonePartitions() {
			if keys, overlaps := p.Intersect(kv.Range{Start: []byte(kv.SystemKeyPrefix)}); overlaps {
				dropped = append(dropped, partition{Range: keys, runs: p.runs})
			}
		}
		return draft.dropRanges(dropped)
	}}, nil
}
