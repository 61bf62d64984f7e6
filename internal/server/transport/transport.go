// Package transport carries wire messages between nodes over TCP.
//
// A node dials a connection when it first has something to send on it, and a socket
// serves both directions. If two nodes of a site have both dialed, the one with the
// higher ID moves to its peer's socket, so that TCP's acknowledgments travel with the
// data. Between the sites, a heavy load spreads the shards over more connections.
//
// Invariants:
//   - Sending never blocks. Every connection has a bounded queue, and frames are
//     dropped when it is full or the peer is unreachable.
//   - A delivered message is intact, and comes from the named node of this
//     deployment. With TLS, the node's certificate proves that.
//   - One actor's messages for one peer, lane and shard arrive in order, except
//     when they move to another socket.
//   - Control messages have their own connection, so they never queue behind data.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Delivery is a run of messages that arrived on one connection.
type Delivery struct {
	From     kv.NodeID
	Lane     wire.Lane
	Messages []wire.Message
	// Sizes holds the encoded length of each message.
	Sizes []int
}

// Receiver consumes the messages of one inbound connection. It may block, which
// applies backpressure to the sender. It must not retain the delivery's slices.
type Receiver func(delivery Delivery)

// Handler is the consumer of a Transport. Its methods are called concurrently.
type Handler interface {
	// NewReceiver is called once for each inbound connection.
	NewReceiver() Receiver
	// ReportConnectionLost is called when the current control connection from or
	// to node ends, or when node refuses one. It must not block.
	ReportConnectionLost(node kv.NodeID)
	// ReportDataStall is called when a data connection to node ends
	// because what was sent on it stayed unacknowledged. It must not block.
	ReportDataStall(node kv.NodeID)
}

// Authenticator provides mutual TLS between nodes.
type Authenticator interface {
	// PeerServerConfig requires a node certificate of this deployment.
	PeerServerConfig() *tls.Config
	// PeerDialConfig accepts only the certificate of node.
	PeerDialConfig(node kv.NodeID) *tls.Config
	// IdentifyPeer returns the node that a connection's certificate names.
	IdentifyPeer(state tls.ConnectionState) (kv.NodeID, error)
}

// Config identifies the local end of all connections.
type Config struct {
	// MaxHandshakeCount bounds the accepted connections that have not finished their handshake. Zero is no limit.
	MaxHandshakeCount int

	// GetFlushIntervals, unless it is nil, spaces out the writes of data connections.
	GetFlushIntervals func() flush.Intervals
	Node              kv.NodeID
	DeploymentID      string
	Site              string
	// Address and CrossSiteAddress are where the nodes of this site and of the other one dial this node.
	Address, CrossSiteAddress string
	Settings                  []FixedSetting
	// Gate has the deployment version. Peers whose binaries are older are refused, except for arbitrationKinds.
	Gate *version.Gate
	// Authenticator is nil if connections are not encrypted.
	Authenticator Authenticator
	Logger        *slog.Logger
}

// Stats counts the traffic of one lane since the Transport was created.
type Stats struct {
	SentBytes, ReceivedBytes atomic.Uint64
	// DroppedBytes were discarded because a queue was full or a connection failed.
	DroppedBytes atomic.Uint64
	// WriteCount is the number of socket writes, and DialCount of established connections.
	WriteCount, DialCount atomic.Uint64
}

// Transport holds a node's connections to and from its peers.
type Transport struct {
	// QueueTimes is the stage stagetime.PeerQueue.
	QueueTimes stagetime.Histogram

	config  Config
	handler Handler
	// lifetime ends when Close is called.
	lifetime      context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	stats         [laneCount]Stats
	crossSiteLoad *loadMeter
	// deliveryStarted is closed by StartDelivery.
	deliveryStarted chan struct{}

	// peers is replaced, never modified.
	peers  atomic.Pointer[map[kv.NodeID]*peer]
	filter atomic.Pointer[Filter]
	// witnessScope ends when the address of the witness changes.
	witnessScope atomic.Pointer[dialScope]

	compatibility *compatibility
	polling       pollingState

	mutex   sync.Mutex
	inbound map[inboundKey]net.Conn
}

const laneCount = wire.BulkLane + 1

// New returns a Transport without peers. It receives nothing until Serve and StartDelivery are called.
func New(config Config, handler Handler) *Transport {
	t := &Transport{
		config: config, handler: handler, inbound: map[inboundKey]net.Conn{}, compatibility: newCompatibility(),
		crossSiteLoad: newLoadMeter(), deliveryStarted: make(chan struct{}),
	}
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	t.peers.Store(&map[kv.NodeID]*peer{})
	t.filter.Store(&Filter{})
	t.witnessScope.Store(t.newDialScope())
	return t
}

// SetPeer adds node to the address book or changes its address, which takes
// effect at the next dial. crossSite is fixed by the first call.
func (t *Transport) SetPeer(node kv.NodeID, address string, crossSite bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.findPeer(node); existing != nil {
		existing.address.Store(&address)
		return
	}
	peers := maps.Clone(*t.peers.Load())
	peers[node] = newPeer(t, node, address, crossSite)
	t.peers.Store(&peers)
}

func (t *Transport) findPeer(node kv.NodeID) *peer { return (*t.peers.Load())[node] }

// GetStats returns the live counters of lane.
func (t *Transport) GetStats(lane wire.Lane) *Stats { return &t.stats[lane] }

// Filter silently discards traffic, as a network partition does, or delays it.
type Filter struct {
	DropTo, DropFrom []kv.NodeID
	// ReceiveDelay precedes every delivery.
	ReceiveDelay time.Duration
}

// SetFilter replaces the filter. It is for fault injection.
func (t *Transport) SetFilter(filter Filter) { t.filter.Store(&filter) }

func (t *Transport) isDroppingTo(node kv.NodeID) bool {
	return slices.Contains(t.filter.Load().DropTo, node)
}

func (t *Transport) isDroppingFrom(node kv.NodeID) bool {
	return slices.Contains(t.filter.Load().DropFrom, node)
}

func (t *Transport) reportConnectionLost(node kv.NodeID, lane wire.Lane) {
	if lane == wire.ControlLane && t.lifetime.Err() == nil && !t.isDroppingFrom(node) {
		t.handler.ReportConnectionLost(node)
	}
}

// maybeReportDataStall takes the error of a read or write on a connection with node. The kernel returns its timeout to only one of them.
func (t *Transport) maybeReportDataStall(node kv.NodeID, lane wire.Lane, err error) {
	if lane == wire.DataLane && errors.Is(err, syscall.ETIMEDOUT) {
		t.handler.ReportDataStall(node)
	}
}

// startGoroutine runs task in the background, unless the Transport is closed.
func (t *Transport) startGoroutine(task func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lifetime.Err() != nil {
		return false
	}
	t.goroutines.Go(task)
	return true
}

// Close closes the listener and all connections, and waits for blocked Receivers.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}
