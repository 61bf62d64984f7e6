package storage

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// SkippedRow describes a row of the base whose value a Load has not copied.
type SkippedRow struct {
	ValueBytes int
	Version    kv.Timestamp
}

// SkipValuesAbove makes Run skip each value that is longer than the limit of its key. maxBytes has a limit for each key of
// NewLoad, which must exceed the length of any integer. A repeated key gets its highest. A skipped key still needs a load.
func (load *Load) SkipValuesAbove(maxBytes []int) {
	if len(maxBytes) == 0 {
		return
	}
	load.maxValueBytes = slices.Min(maxBytes)
	for index, limit := range maxBytes {
		if limit == load.maxValueBytes {
			continue
		}
		if load.raisedLimits == nil {
			load.raisedLimits = map[string]int{}
		}
		key := string(load.keys[index])
		load.raisedLimits[key] = max(load.raisedLimits[key], limit)
	}
}

// FindSkippedRow returns the row of a key whose read has returned NeedsLoad, if loaded has skipped it. loaded may be nil.
func (s *Store) FindSkippedRow(key []byte, loaded *Load) (SkippedRow, bool) {
	if loaded == nil || loaded.view != s.view {
		return SkippedRow{}, false
	}
	row, isSkipped := loaded.skippedRows[string(key)]
	return row, isSkipped
}

func (load *Load) maybeSkip(key []byte, row kv.Row) bool {
	if load.maxValueBytes == 0 || len(row.Value) <= load.maxValueBytes || len(row.Value) <= load.raisedLimits[string(key)] {
		return false
	}
	if load.skippedRows == nil {
		load.skippedRows = map[string]SkippedRow{}
	}
	load.skippedRows[string(key)] = SkippedRow{len(row.Value), row.Version}
	return true
}

func (load *Load) removeSkippedKeys() {
	keptCount := 0
	for index, key := range load.keys {
		if _, isSkipped := load.skippedRows[string(key)]; !isSkipped {
			load.keys[keptCount], load.rows[keptCount] = key, load.rows[index]
			keptCount++
		}
	}
	load.keys, load.rows = load.keys[:keptCount], load.rows[:keptCount]
}
