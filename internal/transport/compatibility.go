package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/version"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// closedHandshakeLimit is the number of handshakes in a row that a peer must close
// without a reply before that counts as a refusal. A node that stops closes one.
const closedHandshakeLimit = 3

// refusalLifetime drops the refusal of a node that is no longer dialed.
const refusalLifetime = 5 * rejectedRedialDelay

const closedHandshakeReason = "it closes the connection during the handshake: " +
	"security.tls_directory must be set on all nodes or on none, and all must trust the same authority"

// compatibility records what handshakes have shown about the peers. It is safe for concurrent use.
type compatibility struct {
	mutex                 sync.Mutex
	refusals              map[kv.NodeID]refusal
	closedHandshakeCounts map[kv.NodeID]int
	// olderSockets has the latest socket of each connection with a node of the previous release.
	olderSockets map[socketKey]net.Conn
}

type refusal struct {
	reason     string
	receivedAt time.Time
}

type socketKey struct {
	inboundKey
	isDialed bool
}

func newCompatibility() *compatibility {
	return &compatibility{refusals: map[kv.NodeID]refusal{}, closedHandshakeCounts: map[kv.NodeID]int{}, olderSockets: map[socketKey]net.Conn{}}
}

// recordDial takes the result of opening a control connection to node.
func (c *compatibility) recordDial(node kv.NodeID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case errors.Is(err, errRejected):
		c.refusals[node] = refusal{err.Error(), time.Now()}
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET):
		if c.closedHandshakeCounts[node]++; c.closedHandshakeCounts[node] >= closedHandshakeLimit {
			c.refusals[node] = refusal{closedHandshakeReason, time.Now()}
		}
	default:
		delete(c.refusals, node)
		delete(c.closedHandshakeCounts, node)
	}
}

// recordHandshake takes a socket whose handshake has succeeded.
func (c *compatibility) recordHandshake(key socketKey, socket net.Conn, binaryVersion uint32) {
	c.recordDial(key.from, nil)
	if wire.ToDeploymentVersion(binaryVersion) < version.Latest {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.olderSockets[key] = socket
	}
}

// ListRefusals returns the reasons of the peers that refuse this node's connections.
func (t *Transport) ListRefusals() map[kv.NodeID]string {
	t.compatibility.mutex.Lock()
	defer t.compatibility.mutex.Unlock()
	reasons := map[kv.NodeID]string{}
	for node, refusal := range t.compatibility.refusals {
		if time.Since(refusal.receivedAt) < refusalLifetime {
			reasons[node] = refusal.reason
		}
	}
	return reasons
}

// DisconnectOlderPeers closes the connections with nodes of the previous release. Call it after raising Config.Gate.
func (t *Transport) DisconnectOlderPeers() {
	t.compatibility.mutex.Lock()
	defer t.compatibility.mutex.Unlock()
	for _, socket := range t.compatibility.olderSockets {
		socket.Close()
	}
	clear(t.compatibility.olderSockets)
}
