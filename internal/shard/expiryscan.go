package shard

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/retention"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// expiryRowOverheadBytes makes a page of small rows take about as long as one of large rows.
const expiryRowOverheadBytes = 64

// runExpiryScan sets the result to the keys of the rows that are due under wire.Read.Expiry. It blocks.
func (rd *read) runExpiryScan(job *storage.Scan) error {
	filter, err := retention.NewFilter(rd.request.Expiry)
	result := rd.result
	return job.Visit(func(row kv.Row) bool {
		if len(result.Rows) >= int(rd.request.RowLimit) || rd.isFull() || result.ScannedBytes >= maxKeyPageScannedBytes {
			result.NextKey = bytes.Clone(row.Key)
			return false
		}
		rd.recordRowSize(len(row.Key) + len(row.Value))
		result.ScannedBytes += uint64(expiryRowOverheadBytes + len(row.Key) + len(row.Value))
		// No row has a field whose path is malformed.
		if err == nil && filter.IsDue(row) {
			result.Rows, rd.byteCount = append(result.Rows, &plimsollv1.Row{Key: bytes.Clone(row.Key)}), rd.byteCount+len(row.Key)
		}
		return true
	})
}
