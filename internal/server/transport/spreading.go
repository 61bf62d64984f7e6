package transport

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Between the sites, a lane has several connections, because one cannot carry a heavy
// load at a long round trip. A TLS handshake costs 4 KB, so under a light load all shards
// share the first one, and the others are not dialed. See journal/rejoin-bytes.md.
const (
	// lightBytesPerSecond is less than one connection carries at a 120 ms round trip and 1% loss.
	lightBytesPerSecond = 128 << 10
	// lightBurstBytes is several times the cost of all handshakes with one peer.
	lightBurstBytes = 1 << 20
	// heavyLoadDuration is how long the load counts as heavy after it has exceeded these limits.
	heavyLoadDuration = time.Second
	// maxFallbackBytes bounds what the first connection carries for one that is being
	// dialed. Further messages wait for the dial, so a catch-up cannot overflow the first one's queue.
	maxFallbackBytes = 512 << 10
	// A larger message always waits for its own connection, as does a stream that is catching up. On a
	// slow link its successors would overtake it by seconds, and a change stream would take it as lost.
	maxFallbackMessageBytes = 64 << 10
)

// loadMeter tells whether a node's data and bulk traffic with the other site is heavy.
// It is safe for concurrent use.
type loadMeter struct {
	limiter   *rate.Limiter
	startTime time.Time
	// heavyUntil is a time.Duration since startTime.
	heavyUntil atomic.Int64
}

func newLoadMeter() *loadMeter {
	return &loadMeter{limiter: rate.NewLimiter(lightBytesPerSecond, lightBurstBytes), startTime: time.Now()}
}

func (m *loadMeter) recordBytes(byteCount int) {
	if now := time.Now(); !m.limiter.AllowN(now, byteCount) {
		m.heavyUntil.Store(int64(now.Sub(m.startTime) + heavyLoadDuration))
	}
}

func (m *loadMeter) isHeavy() bool { return int64(time.Since(m.startTime)) < m.heavyUntil.Load() }

// isSpread reports whether lane has several connections.
func (p *peer) isSpread(lane wire.Lane) bool { return len(p.connections[lane]) > 1 }

// findShardConnection returns the connection of lane that carries message under a heavy load.
func (p *peer) findShardConnection(lane wire.Lane, message wire.Message) *outbound {
	return p.connections[lane][kv.SpreadShard(wire.GetShard(message), len(p.connections[lane]))]
}

// selectConnection returns the index of the connection of lane that carries message.
func (p *peer) selectConnection(lane wire.Lane, message wire.Message) uint8 {
	if !p.isSpread(lane) {
		return 0
	}
	c := p.findShardConnection(lane, message)
	if c.isConnected.Load() || !c.admitFallback(message) {
		return c.index
	}
	return 0
}

// admitFallback reports whether the first connection may carry message
// for c. After one refusal, all messages wait for the socket of c, and so stay in order.
func (c *outbound) admitFallback(message wire.Message) bool {
	batch, _ := message.(*wire.ChangeBatch)
	if byteCount := message.SizeVT(); byteCount > maxFallbackMessageBytes || batch.GetIsFull() {
		c.fallbackBytes.Store(maxFallbackBytes + 1)
	} else if c.maybeDial() {
		c.fallbackBytes.Add(int64(byteCount))
	}
	return c.fallbackBytes.Load() <= maxFallbackBytes
}

// scheduleRedials is called by the sending goroutine when a socket has ended.
func (c *outbound) scheduleRedials() {
	if c.peer.profile == &crossSiteProfile && c.transport.crossSiteLoad.isHeavy() {
		c.redialDeadline = time.Now().Add(timing.PeerRedialDuration)
	}
}

// maybeDial starts a dial and returns true if the load is heavy.
func (c *outbound) maybeDial() bool {
	isHeavy := c.transport.crossSiteLoad.isHeavy()
	if isHeavy {
		c.wake()
	}
	return isHeavy
}

// dialForDelivery opens the connections of the shards in delivery if the load is heavy. Only
// the receiver knows that when the sender is a follower, or has just started, and sends probes.
func (t *Transport) dialForDelivery(delivery Delivery) {
	p := t.findPeer(delivery.From)
	if p == nil || !p.isSpread(delivery.Lane) {
		return
	}
	byteCount := 0
	for _, size := range delivery.Sizes {
		byteCount += size
	}
	t.crossSiteLoad.recordBytes(byteCount)
	for _, message := range delivery.Messages {
		if c := p.findShardConnection(delivery.Lane, message); !c.isConnected.Load() {
			c.maybeDial()
		}
	}
}
