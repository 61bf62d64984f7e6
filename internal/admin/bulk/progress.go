package bulk

import (
	"sync/atomic"
	"time"
)

// Counts is an amount of data.
type Counts struct {
	RowCount int64 `json:"row_count"`
	// ByteCount is the total length of the keys and values.
	ByteCount int64 `json:"byte_count"`
}

// Progress accumulates Counts. It is safe for concurrent use.
type Progress struct{ rowCount, byteCount, skippedRowCount, keptRowCount, skippedBytes, totalBytes atomic.Int64 }

// Add adds counts to the totals.
func (p *Progress) Add(counts Counts) {
	p.rowCount.Add(counts.RowCount)
	p.byteCount.Add(counts.ByteCount)
}

// AddSkipped is Add for rows that an interrupted run had loaded.
func (p *Progress) AddSkipped(counts Counts) {
	p.Add(counts)
	p.skippedRowCount.Add(counts.RowCount)
	p.skippedBytes.Add(counts.ByteCount)
}

// SetTotalBytes sets the ByteCount that is expected at the end.
func (p *Progress) SetTotalBytes(byteCount int64) { p.totalBytes.Store(byteCount) }

// EstimateTimeLeft extrapolates from a run that has taken elapsed so far. It returns false if the total is unknown or has been reached.
func (p *Progress) EstimateTimeLeft(elapsed time.Duration) (time.Duration, bool) {
	doneBytes := p.byteCount.Load()
	remainingBytes, transferredBytes := p.totalBytes.Load()-doneBytes, doneBytes-p.skippedBytes.Load()
	if remainingBytes <= 0 || transferredBytes <= 0 {
		return 0, false
	}
	return time.Duration(float64(elapsed) * float64(remainingBytes) / float64(transferredBytes)), true
}

// GetCounts returns the totals so far.
func (p *Progress) GetCounts() Counts {
	return Counts{RowCount: p.rowCount.Load(), ByteCount: p.byteCount.Load()}
}

// CountRow returns the Counts of one row.
func CountRow(key, value []byte) Counts {
	return Counts{RowCount: 1, ByteCount: int64(len(key) + len(value))}
}

// Add returns the sum of counts and other.
func (counts Counts) Add(other Counts) Counts {
	return Counts{RowCount: counts.RowCount + other.RowCount, ByteCount: counts.ByteCount + other.ByteCount}
}

// GetSkippedRowCount returns how many of the counted rows an interrupted run had loaded.
func (p *Progress) GetSkippedRowCount() int64 { return p.skippedRowCount.Load() }

// GetKeptRowCount returns how many rows a resumed run has left alone, because others had written them since. They are not among the counted rows.
func (p *Progress) GetKeptRowCount() int64 { return p.keptRowCount.Load() }
