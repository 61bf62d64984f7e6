package cli

import (
	"os"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// estimateIntervalBytes of rows lie between two estimates. It exceeds what the parsers read ahead.
const estimateIntervalBytes = 32 << 20

// inputMeter estimates the size of all rows of an import from the share of its files that has been read.
type inputMeter struct {
	fileBytes int64
	// hasStream is set if an input has no size.
	hasStream bool
	// readBytes is updated by Write, from the goroutine of a decompressor.
	readBytes atomic.Int64
	rowBytes  int64
}

// addInput returns an error unless path exists or is "-".
func (m *inputMeter) addInput(path string) error {
	if path == "-" {
		m.hasStream = true
		return nil
	}
	info, err := os.Stat(path)
	if err == nil {
		m.fileBytes, m.hasStream = m.fileBytes+info.Size(), m.hasStream || !info.Mode().IsRegular()
	}
	return err
}

// Write counts data as read.
func (m *inputMeter) Write(data []byte) (int, error) {
	m.readBytes.Add(int64(len(data)))
	return len(data), nil
}

func (m *inputMeter) addRow(row kv.Mutation, progress *bulk.Progress) {
	byteCount := bulk.CountRow(row.Key, row.Payload).ByteCount
	if m.rowBytes += byteCount; !m.hasStream && m.rowBytes%estimateIntervalBytes < byteCount {
		progress.SetTotalBytes(int64(float64(m.rowBytes) * float64(m.fileBytes) / float64(m.readBytes.Load())))
	}
}
