package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Ports are assigned in blocks. A cluster reserves a block by listening on its
// first port for as long as it is up, so no other cluster takes the ports of a
// node that is down. All blocks lie below the kernel's ephemeral range.
const (
	portsPerBlock   = 100
	portsPerNode    = 5
	nodesPerBlock   = portsPerBlock/portsPerNode - 1
	firstRandomPort = 10000
	endOfPorts      = 32700
	spareNodeCount  = 8
	reserveAttempts = 200
)

// Offsets within a node's ports.
const (
	clientPort = iota
	httpPort
	peerPort
	linkPort
)

// portRange is a run of blocks.
type portRange struct {
	FirstPort  int `json:"first_port"`
	BlockCount int `json:"block_count"`
}

func (r portRange) getMaxNodeID() kv.NodeID { return kv.NodeID(r.BlockCount * nodesPerBlock) }

func (r portRange) getAddress(id kv.NodeID, offset int) string {
	index := int(id) - 1
	return formatLoopback(r.FirstPort + index/nodesPerBlock*portsPerBlock + (index%nodesPerBlock+1)*portsPerNode + offset)
}

func formatLoopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// reservation holds the listening sockets that reserve a portRange. A child process can inherit it.
type reservation []*os.File

func (r reservation) release() {
	for _, socket := range r {
		socket.Close()
	}
}

func (r portRange) reserve() (reservation, error) {
	var sockets reservation
	for block := range r.BlockCount {
		socket, err := listenAsFile(formatLoopback(r.FirstPort + block*portsPerBlock))
		if err != nil {
			sockets.release()
			return nil, fmt.Errorf("ports %d to %d are in use: %w", r.FirstPort, r.FirstPort+r.BlockCount*portsPerBlock-1, err)
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}

func listenAsFile(address string) (*os.File, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	return listener.(*net.TCPListener).File()
}

// checkUnused returns an error if another program is bound to a port of a node or the witness.
func (r portRange) checkUnused() error {
	var addresses []string
	for id := kv.NodeID(1); id <= r.getMaxNodeID(); id++ {
		for offset := range linkPort + 1 {
			addresses = append(addresses, r.getAddress(id, offset))
		}
	}
	for offset := witnessHTTPPort; offset <= witnessWestLinkPort; offset++ {
		addresses = append(addresses, r.getWitnessAddress(offset))
	}
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

// allocatePorts reserves a free range for nodeCount nodes and some added later.
func allocatePorts(nodeCount, preferredPort int) (ports portRange, sockets reservation, err error) {
	ports.BlockCount = (nodeCount + spareNodeCount + nodesPerBlock - 1) / nodesPerBlock
	for attempt := range reserveAttempts {
		ports.FirstPort = firstRandomPort + portsPerBlock*rand.IntN((endOfPorts-firstRandomPort)/portsPerBlock-ports.BlockCount)
		if attempt == 0 && preferredPort != 0 {
			ports.FirstPort = preferredPort
		}
		if sockets, err = ports.reserve(); err != nil {
			continue
		}
		if err = ports.checkUnused(); err == nil {
			return ports, sockets, nil
		}
		sockets.release()
	}
	return portRange{}, nil, fmt.Errorf("no free range of %d loopback ports in %d attempts: %w", ports.BlockCount*portsPerBlock, reserveAttempts, err)
}
