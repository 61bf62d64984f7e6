package transport

import (
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

// maxRetainedBufferBytes is the size above which a buffer is released after use.
const maxRetainedBufferBytes = 1 << 20

// Outbox collects one actor's messages into one frame per connection. It is not
// safe for concurrent use.
type Outbox struct {
	transport *Transport
	peers     map[kv.NodeID]*peerFrames
	// open lists the frames that were started since the last Flush.
	open []*openFrame
	// spareBuffers lets the Outbox hold memory for the frames of one batch,
	// instead of for every connection that it ever used.
	spareBuffers [][]byte
}

type peerFrames struct {
	peer   *peer
	frames [laneCount][]openFrame
}

type openFrame struct {
	connection *outbound
	// buffer is nil unless the frame is in Outbox.open.
	buffer   []byte
	isUrgent bool
}

// NewOutbox returns an empty Outbox.
func (t *Transport) NewOutbox() *Outbox {
	return &Outbox{transport: t, peers: map[kv.NodeID]*peerFrames{}}
}

// Add encodes message for node to. It drops the message if that node has no address.
func (o *Outbox) Add(to kv.NodeID, message wire.Message) {
	lane := wire.GetLane(message)
	if lane == wire.LocalLane {
		panic(fmt.Sprintf("%T is a local message, but was sent to node %d", message, to))
	}
	destination := o.findPeerFrames(to)
	if destination == nil {
		return
	}
	index := destination.peer.selectConnection(lane, message)
	o.addToFrame(&destination.frames[lane][index], message)
	if batch, isBatch := message.(*wire.ChangeBatch); isBatch {
		if c := destination.peer.selectCopyConnection(batch, index, time.Now()); c != nil {
			o.addToFrame(&destination.frames[lane][c.index], message)
		}
	}
}

func (o *Outbox) addToFrame(frame *openFrame, message wire.Message) {
	if frame.buffer == nil {
		frame.buffer = startFrame(o.takeBuffer())
		o.open = append(o.open, frame)
	}
	frame.buffer, frame.isUrgent = wire.AppendMessage(frame.buffer, message), frame.isUrgent || wire.IsUrgent(message)
	if len(frame.buffer) >= frame.connection.peer.profile.targetFrameBytes {
		frame.connection.enqueue(frame.buffer)
		frame.buffer = frame.buffer[:frameHeaderBytes]
	}
}

// Flush queues the open frames on their connections.
func (o *Outbox) Flush() {
	for _, frame := range o.open {
		if len(frame.buffer) > frameHeaderBytes {
			frame.connection.enqueue(frame.buffer)
		}
		if frame.isUrgent {
			wakeup.Notify(frame.connection.urgentFrame)
			if frame.connection.isFlushedByPasses() {
				frame.connection.wake()
			}
		}
		if cap(frame.buffer) <= maxRetainedBufferBytes {
			o.spareBuffers = append(o.spareBuffers, frame.buffer[:0])
		}
		frame.buffer, frame.isUrgent = nil, false
	}
	o.open = o.open[:0]
}

// FlushBetweenPasses is Flush, but does not leave the frames to a pass.
func (o *Outbox) FlushBetweenPasses() {
	for _, frame := range o.open {
		frame.isUrgent = frame.isUrgent || frame.connection.isFlushedByPasses()
	}
	o.Flush()
}

func (o *Outbox) takeBuffer() []byte {
	last := len(o.spareBuffers) - 1
	if last < 0 {
		return nil
	}
	buffer := o.spareBuffers[last]
	o.spareBuffers = o.spareBuffers[:last]
	return buffer
}

func (o *Outbox) findPeerFrames(node kv.NodeID) *peerFrames {
	if known := o.peers[node]; known != nil {
		return known
	}
	peer := o.transport.findPeer(node)
	if peer == nil {
		return nil
	}
	created := &peerFrames{peer: peer}
	for lane, connections := range peer.connections {
		for _, connection := range connections {
			created.frames[lane] = append(created.frames[lane], openFrame{connection: connection})
		}
	}
	o.peers[node] = created
	return created
}
