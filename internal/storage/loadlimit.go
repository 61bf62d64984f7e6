package storage

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// SkipValuesAbove makes Run record only the size of each value that is longer than
// maxBytes. The key of such a value still needs a load. Zero is no limit.
func (load *Load) SkipValuesAbove(maxBytes int) { load.maxValueBytes = maxBytes }

// GetSkippedSizes maps the keys that Run has skipped to the lengths of their values.
func (load *Load) GetSkippedSizes() map[string]int { return load.skippedSizes }

func (load *Load) maybeSkip(key []byte, row kv.Row) bool {
	if load.maxValueBytes == 0 || len(row.Value) <= load.maxValueBytes {
		return false
	}
	if load.skippedSizes == nil {
		load.skippedSizes = map[string]int{}
	}
	load.skippedSizes[string(key)] = len(row.Value)
	return true
}

func (load *Load) removeSkippedKeys() {
	for index := len(load.keys) - 1; index >= 0 && load.skippedSizes != nil; index-- {
		if load.skippedSizes[string(load.keys[index])] > 0 {
			load.keys, load.rows = slices.Delete(load.keys, index, index+1), slices.Delete(load.rows, index, index+1)
		}
	}
}
