package logqueue

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledReaderLosesOnlyCountedRecords(t *testing.T) {
	const recordCount = 2 * maxQueuedRecordCount
	reader, output := io.Pipe()
	droppedCounts := make(chan int64, 1)
	writer := NewWriter(output, func(count int64) {
		droppedCounts <- count
		output.Close()
	})
	for range recordCount {
		_, err := writer.Write([]byte("x"))
		require.NoError(t, err)
	}
	written, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(written), maxQueuedRecordCount)
	require.EqualValues(t, recordCount-len(written), <-droppedCounts)
}
