package metrics

import (
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/sys/heap"
)

// collectResidentMemory divides the resident memory into parts that add up to it.
func (s scrape) collectResidentMemory(stats *shard.Stats, tableBytes, feedBytes int64) {
	resident, usedBytes := heap.ReadResident(), stats.GetUsedBytes()+tableBytes+feedBytes
	// The live heap is as of the last collection, and the workers' figures are current.
	otherBytes := max(resident.LiveBytes-usedBytes, 0)
	for part, byteCount := range map[string]int64{
		"delta": stats.DeltaBytes.Load(), "outcomes": stats.OutcomeBytes.Load(), "row_cache": stats.RowCacheBytes.Load(),
		"retained": stats.RetainedBytes.Load(), "backlog": stats.BacklogBytes.Load(), "tables": tableBytes, "feeds": feedBytes + stats.LogReaderBytes.Load(),
		"buffers": otherBytes, "garbage": max(resident.LiveBytes+resident.GarbageBytes-usedBytes-otherBytes, 0),
		"free": resident.FreeBytes, "runtime": resident.RuntimeBytes, "external": resident.ExternalBytes,
	} {
		s.addGauge("resident_bytes", "Resident memory by use.", float64(byteCount), "part", part)
	}
}
