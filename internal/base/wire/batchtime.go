package wire

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// AddSample dates the timestamps above the previous sample and up to timestamp. UpTo and WallTime must be set.
func (batch *ChangeBatch) AddSample(timestamp kv.Timestamp, wallTime int64) {
	batch.SampleTimestampOffsets = append(batch.SampleTimestampOffsets, batch.UpTo-uint64(timestamp))
	batch.SampleWallTimeOffsets = append(batch.SampleWallTimeOffsets, batch.WallTime-wallTime)
}

// FindWallTime returns the wall time of the first sample at or above timestamp, or else that of the batch.
func (batch *ChangeBatch) FindWallTime(timestamp kv.Timestamp) int64 {
	for index := range min(len(batch.SampleTimestampOffsets), len(batch.SampleWallTimeOffsets)) {
		if batch.UpTo-batch.SampleTimestampOffsets[index] >= uint64(timestamp) {
			return batch.WallTime - batch.SampleWallTimeOffsets[index]
		}
	}
	return batch.WallTime
}
