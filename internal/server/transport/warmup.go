package transport

import (
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A shard's new leader starts its change stream on a connection whose TCP windows are still small, which adds
// about half a second to the site's lag. Until they have grown, a connection that is already in use carries
// a copy of each batch. The receiver ignores whichever arrives second. See journal/leader-balancing.md.
const (
	// minWindowBatchBytes is the size from which a stream's batches exceed an initial window.
	minWindowBatchBytes = 4 << 10
	warmUpDuration      = 1500 * time.Millisecond
	// A connection is cold again after coolDownDuration without such a batch.
	coolDownDuration = 10 * time.Second
)

// warmthMeter estimates whether a connection's windows suit a change stream. It is safe for concurrent use.
type warmthMeter struct {
	mutex sync.Mutex
	// lastFullBatch is when a stream was last catching up, so that the connection had no capacity to spare.
	firstBatch, lastBatch, lastFullBatch time.Time
}

// recordBatch returns true while the connection is warming up.
func (m *warmthMeter) recordBatch(batch *wire.ChangeBatch, now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(batch.Commits) >= minWindowBatchBytes {
		if now.Sub(m.lastBatch) >= coolDownDuration {
			m.firstBatch = now
		}
		m.lastBatch = now
	}
	if batch.IsFull {
		m.lastFullBatch = now
	}
	return now.Sub(m.firstBatch) < warmUpDuration
}

func (m *warmthMeter) mayCarryCopies(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return now.Sub(m.lastBatch) < warmUpDuration && now.Sub(m.firstBatch) >= warmUpDuration && now.Sub(m.lastFullBatch) >= warmUpDuration
}

// selectCopyConnection returns the data connection that also carries batch, which is sent on the one at index, or nil.
func (p *peer) selectCopyConnection(batch *wire.ChangeBatch, index uint8, now time.Time) *outbound {
	connections := p.connections[wire.DataLane]
	if !connections[index].warmth.recordBatch(batch, now) {
		return nil
	}
	for offset := 1; offset < len(connections); offset++ {
		if c := connections[(int(index)+offset)%len(connections)]; c.warmth.mayCarryCopies(now) {
			return c
		}
	}
	return nil
}
