package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/rawsocket"
	"github.com/jinhai-freight/plimsoll/internal/sys/tcpdial"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

// linkProfile holds the settings that depend on the distance to a peer.
type linkProfile struct {
	connectionCounts [laneCount]int
	// queueBytes is the queue length at which a connection drops further frames.
	queueBytes [laneCount]int
	// A frame ends with the message that takes it to targetFrameBytes. That bounds the memory that one retained
	// message keeps alive at the receiver, and how long the first message waits for the last on a slow connection.
	targetFrameBytes int
	// connectTimeout is short so that a dial started during a partition does not
	// wait for the kernel's SYN backoff after the partition heals.
	connectTimeout time.Duration
	// acknowledgeTimeout ends a connection whose sent data stays unacknowledged.
	// Retransmission backoff would otherwise keep it silent after a partition heals.
	acknowledgeTimeout time.Duration
	// movesSockets makes both directions use the socket that the lower node ID has dialed. Moving
	// there can reorder frames, which would restart a change stream between the sites. Without
	// it, a node uses either end's socket until that fails, and simultaneous dials leave two.
	movesSockets bool
}

var (
	sameSiteProfile = linkProfile{
		connectionCounts:   [laneCount]int{wire.ControlLane: 1, wire.DataLane: 1, wire.BulkLane: 1},
		queueBytes:         [laneCount]int{wire.ControlLane: 4 << 20, wire.DataLane: 64 << 20, wire.BulkLane: 32 << 20},
		targetFrameBytes:   256 << 10,
		connectTimeout:     timing.SameSiteConnectTimeout,
		acknowledgeTimeout: timing.SameSiteAckTimeout,
		movesSockets:       true,
	}
	// The window of one TCP connection carries about 15 MB/s at a 120 ms round trip.
	crossSiteProfile = linkProfile{
		connectionCounts:   [laneCount]int{wire.ControlLane: 1, wire.DataLane: 16, wire.BulkLane: 4},
		queueBytes:         [laneCount]int{wire.ControlLane: 4 << 20, wire.DataLane: 16 << 20, wire.BulkLane: 16 << 20},
		targetFrameBytes:   16 << 10,
		connectTimeout:     timing.CrossSiteConnectTimeout,
		acknowledgeTimeout: timing.CrossSiteAckTimeout,
	}
)

// peer is an entry of the address book, with the connections to that node.
type peer struct {
	node    kv.NodeID
	address atomic.Pointer[string]
	// announcedAddress is nil until the node has dialed this one and named its own address.
	announcedAddress atomic.Pointer[string]
	profile          *linkProfile
	connections      [laneCount][]*outbound
}

func newPeer(t *Transport, node kv.NodeID, address string, crossSite bool) *peer {
	p := &peer{node: node, profile: &sameSiteProfile}
	if crossSite {
		p.profile = &crossSiteProfile
	}
	p.address.Store(&address)
	for lane, count := range p.profile.connectionCounts {
		for index := range count {
			p.connections[lane] = append(p.connections[lane], newOutbound(t, p, wire.Lane(lane), uint8(index)))
		}
	}
	return p
}

// dial tries the address that the node has announced if the configured one fails,
// because a node that has moved restarts before the others read its new address.
func (p *peer) dial(ctx context.Context) (*rawsocket.Conn, error) {
	address := *p.address.Load()
	socket, err := tcpdial.Dial(ctx, address, p.profile.connectTimeout, nil)
	if announced := p.announcedAddress.Load(); err != nil && announced != nil && *announced != address {
		socket, err = tcpdial.Dial(ctx, *announced, p.profile.connectTimeout, nil)
	}
	if err != nil {
		return nil, err
	}
	return wrapSocket(socket), nil
}

// cancelBackoff lets connections that wait to redial do so at once.
func (p *peer) cancelBackoff() {
	for _, connections := range p.connections {
		for _, connection := range connections {
			wakeup.Notify(connection.peerSeen)
		}
	}
}
