package transport

import (
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// MigrationSteps tells an operator how to upgrade a deployment that is below version.Oldest.
const MigrationSteps = "stop all nodes of both sites and start them with the new binary, " +
	"or first upgrade all nodes to release 4ec7aff2 and run its `plimsoll upgrade finalize`"

// ListUnsupportedPeers dials every peer, and returns those that run below version.Oldest, in ascending order.
func (t *Transport) ListUnsupportedPeers() (nodes []kv.NodeID) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for node, p := range *t.peers.Load() {
		probes.Go(func() {
			// Releases up to 148423d refuse a hello of version.V3, and 4ec7aff2 refuses a lower one.
			if t.acceptsUnsupportedBinary(p, version.V3) || t.acceptsUnsupportedBinary(p, version.V1) {
				mutex.Lock()
				defer mutex.Unlock()
				nodes = append(nodes, node)
			}
		})
	}
	probes.Wait()
	slices.Sort(nodes)
	return nodes
}

// acceptsUnsupportedBinary offers p the handshake of a binary below version.Oldest. No release names its deployment
// version in a helloReply, but each accepts that handshake exactly if it supports announced and runs below version.Oldest.
func (t *Transport) acceptsUnsupportedBinary(p *peer, announced version.Deployment) bool {
	socket, err := p.dial(t.lifetime)
	if err != nil {
		return false
	}
	defer socket.Close()
	_, _, err = t.exchangeHandshake(socket, hello{
		Version: announced, BinaryVersion: uint32(version.Oldest - 1),
		DeploymentID: t.config.DeploymentID, From: t.config.Node, To: p.node, Lane: wire.ControlLane,
	})
	return err == nil
}
