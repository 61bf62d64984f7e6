package connlimit

import "sync/atomic"

const (
	// The framing of a message in TLS and HTTP/2 is below messageOverheadBytes plus 1/framingDivisor of its size.
	messageOverheadBytes = 128
	framingDivisor       = 256
	// maxAllowanceBytes bounds by how much that overestimate can lower the backlog.
	maxAllowanceBytes = 64 << 10
)

// backlog estimates the bytes that a connection has received and its server has not taken, which libraries buffer out of sight.
type backlog struct {
	// takenBytes includes the allowance for framing, of which allowanceBytes were added since the last correction.
	takenBytes, allowanceBytes atomic.Int64
}

// RecordMessage notes that the server has taken a message of byteCount bytes.
func (c *Conn) RecordMessage(byteCount int) {
	b, allowanceBytes := &c.backlog, int64(messageOverheadBytes+byteCount/framingDivisor)
	takenBytes := b.takenBytes.Add(int64(byteCount) + allowanceBytes)
	if b.allowanceBytes.Add(allowanceBytes) >= maxAllowanceBytes {
		b.allowanceBytes.Store(0)
		b.takenBytes.CompareAndSwap(takenBytes, min(takenBytes, c.getReceivedBytes()))
	}
}

// EstimateBacklogBytes also counts what the server has discarded. The result can be negative.
func (c *Conn) EstimateBacklogBytes() int64 {
	return c.getReceivedBytes() - c.backlog.takenBytes.Load()
}
