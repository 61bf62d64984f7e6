package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// refusalLifetime drops the refusal of a node that is no longer dialed.
const refusalLifetime = 5 * timing.RejectedRedialDelay

const tlsMismatchReason = "security.tls_directory must be set on all nodes or on none"

// compatibility records what handshakes have shown about the peers. It is safe for concurrent use.
type compatibility struct {
	mutex    sync.Mutex
	refusals map[kv.NodeID]refusal
	// olderSockets has the latest socket of each connection with a node of an earlier release, unless it carries arbitration.
	olderSockets map[socketKey]olderSocket
}

type olderSocket struct {
	net.Conn
	binaryVersion version.Deployment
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
	return &compatibility{refusals: map[kv.NodeID]refusal{}, olderSockets: map[socketKey]olderSocket{}}
}

// recordDial takes the result of opening a control connection to node.
func (c *compatibility) recordDial(node kv.NodeID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(err, errRejected) || err != nil && node == kv.WitnessNode {
		c.refusals[node] = refusal{err.Error(), time.Now()}
	} else {
		delete(c.refusals, node)
	}
}

// isPlaintextError reports whether a TLS handshake has failed because the peer does not use TLS.
func isPlaintextError(err error) bool {
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	return isPlaintext
}

// recordHandshake takes a socket on which request has been accepted, and the binary version of the peer.
func (c *compatibility) recordHandshake(key socketKey, socket net.Conn, request hello, binaryVersion version.Deployment) {
	c.recordDial(key.from, nil)
	if binaryVersion < version.Latest && !request.carriesArbitration() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.olderSockets[key] = olderSocket{socket, binaryVersion}
	}
}

// recordOutdatedPeer takes a node that has sent a frame with a binary below the deployment version.
func (c *compatibility) recordOutdatedPeer(node kv.NodeID, binaryVersion, deploymentVersion version.Deployment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refusals[node] = refusal{newOutdatedBinaryError(node, binaryVersion, deploymentVersion).Error(), time.Now()}
}

// ListRefusals returns the reasons of the peers that refuse this node's connections or only arbitrate, and of any failed dial of the witness.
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

// DisconnectOlderPeers closes the connections with nodes whose binary is below Config.Gate, except those that
// carry arbitration. Call it after raising the gate.
func (t *Transport) DisconnectOlderPeers() {
	t.compatibility.mutex.Lock()
	defer t.compatibility.mutex.Unlock()
	for key, socket := range t.compatibility.olderSockets {
		if socket.binaryVersion < t.config.Gate.Get() {
			socket.Close()
			delete(t.compatibility.olderSockets, key)
		}
	}
}
