package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

var (
	errRejected = errors.New("handshake rejected")
	// errMoved ends the use of a socket because the peer has dialed a preferred one.
	errMoved = errors.New("moved to the peer's socket")
)

// outbound is the queue and the sending goroutine of one connection. It
// outlives the sockets that it dials.
type outbound struct {
	transport *Transport
	peer      *peer
	lane      wire.Lane
	index     uint8
	stats     *Stats
	start     sync.Once
	// queueFilled is notified when the queue stops being empty, unless the passes flush it.
	queueFilled chan struct{}
	// urgentFrame ends the wait for the flush interval.
	urgentFrame chan struct{}
	// peerSeen is notified when the peer connects to this node.
	peerSeen chan struct{}
	// shared is the peer's latest socket, if this node may send on it instead of dialing.
	shared atomic.Pointer[session]
	// isDialed is set while this node sends on a socket that it has dialed.
	isDialed atomic.Bool
	// isConnected is set while this node sends on any socket.
	isConnected atomic.Bool
	// fallbackBytes counts the messages that were sent under a heavy load since the last socket was connected.
	fallbackBytes atomic.Int64
	warmth        warmthMeter
	// redialDeadline belongs to the sending goroutine, which until then dials with an empty queue too.
	redialDeadline time.Time

	mutex sync.Mutex
	queue frameQueue
}

// session is a socket after its handshake.
type session struct {
	socket net.Conn
	stream io.ReadWriter
	// ended is done when the socket's reader has returned. Its cause is the reader's error.
	ended context.Context
	// binaryVersion is the peer's.
	binaryVersion version.Deployment
	// These belong to the frameSender.
	dictionary   dictionary
	nextBBRReset time.Time
}

// frameQueue holds frames in chunks of about maxRetainedBufferBytes. Growing one
// large buffer would copy it many times, while the mutex blocks every sending actor.
type frameQueue struct {
	// Each chunk is a concatenation of frames. last follows full.
	full      [][]byte
	last      []byte
	byteCount int
	// sampleTime is when a random one of the frameCount frames was added.
	sampleTime time.Time
	frameCount int
}

func (q *frameQueue) addFrame(frame []byte) {
	if len(q.last) > 0 && len(q.last)+len(frame) > maxRetainedBufferBytes {
		q.full, q.last = append(q.full, q.last), nil
	}
	q.last, q.byteCount = append(q.last, frame...), q.byteCount+len(frame)
	if q.frameCount++; rand.IntN(q.frameCount) == 0 {
		q.sampleTime = time.Now()
	}
}

func newOutbound(t *Transport, p *peer, lane wire.Lane, index uint8) *outbound {
	return &outbound{
		transport: t, peer: p, lane: lane, index: index, stats: &t.stats[lane],
		queueFilled: make(chan struct{}, 1), urgentFrame: make(chan struct{}, 1), peerSeen: make(chan struct{}, 1),
	}
}

// enqueue fills in the header of frame and copies it to the queue. A queue below
// its limit takes a frame of any valid size.
func (c *outbound) enqueue(frame []byte) {
	if c.transport.isDroppingTo(c.peer.node) {
		return
	}
	if len(frame)-frameHeaderBytes > kv.MaxMessageBytes {
		c.transport.config.Logger.Error("dropping an oversized frame",
			"peer", c.peer.node, "bytes", len(frame), "limit", kv.MaxMessageBytes)
		return
	}
	if c.peer.isSpread(c.lane) {
		c.transport.crossSiteLoad.recordBytes(len(frame))
	}
	finishFrame(frame)
	c.mutex.Lock()
	queuedBytes := c.queue.byteCount
	if queuedBytes < c.peer.profile.queueBytes[c.lane] {
		c.queue.addFrame(frame)
	} else {
		c.stats.DroppedBytes.Add(uint64(len(frame)))
	}
	c.mutex.Unlock()
	if queuedBytes == 0 && !c.isFlushedByPasses() {
		c.wake()
	}
}

// wake makes the goroutine dial, unless it is connected, and send what is queued.
func (c *outbound) wake() {
	c.start.Do(func() { c.transport.startGoroutine(c.run) })
	wakeup.Notify(c.queueFilled)
}

// swapQueue returns the queued frames and starts a new queue in the buffer empty.
func (c *outbound) swapQueue(empty []byte) frameQueue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	frames := c.queue
	c.queue = frameQueue{last: empty}
	return frames
}

// run sends whenever there is something to send, until the Transport closes.
func (c *outbound) run() {
	lifetime := c.transport.lifetime
	delay := timing.MinPeerRedialDelay
	loggedError := ""
	for {
		select {
		case <-c.queueFilled:
		case <-lifetime.Done():
			return
		}
		if shared := c.findSharedSocket(); shared != nil {
			c.sendOnSharedSocket(shared)
			delay, loggedError = timing.MinPeerRedialDelay, ""
			continue
		}
		if !c.mayDial() {
			c.stats.DroppedBytes.Add(uint64(c.swapQueue(nil).byteCount))
			continue
		}
		established, err := c.dialAndSend()
		if errors.Is(err, errMoved) {
			wakeup.Notify(c.queueFilled)
			continue
		}
		c.stats.DroppedBytes.Add(uint64(c.swapQueue(nil).byteCount))
		if established || errors.Is(err, syscall.ECONNREFUSED) {
			c.transport.reportConnectionLost(c.peer.node, c.lane)
		}
		if !established && c.lane == wire.ControlLane {
			c.transport.compatibility.recordDial(c.peer.node, err)
		}
		switch {
		case established:
			delay, loggedError = timing.MinPeerRedialDelay, ""
		case errors.Is(err, errRejected):
			delay = timing.RejectedRedialDelay
		default:
			delay = min(2*delay, timing.MaxPeerRedialDelay)
		}
		if cause := describeCause(err); c.lane == wire.ControlLane && cause != loggedError && lifetime.Err() == nil {
			loggedError = cause
			c.transport.config.Logger.Warn("no connection to peer",
				"peer", c.peer.node, "address", *c.peer.address.Load(), "error", cause)
		}
		select {
		case <-time.After(delay):
		case <-c.peerSeen:
		case <-lifetime.Done():
			return
		}
		if time.Now().Before(c.redialDeadline) {
			wakeup.Notify(c.queueFilled)
		}
	}
}

// describeCause omits the ephemeral port from err, so that repeated failures compare equal.
func describeCause(err error) string {
	if errors.Is(err, io.EOF) {
		return "closed by the peer"
	}
	if operation, ok := errors.AsType[*net.OpError](err); ok {
		return operation.Op + ": " + operation.Err.Error()
	}
	return err.Error()
}

// findSharedSocket returns nil unless the peer has dialed a usable socket that is still open.
func (c *outbound) findSharedSocket() *session {
	if shared := c.shared.Load(); shared != nil && shared.ended.Err() == nil {
		return shared
	}
	return nil
}

// sendOnSharedSocket returns when the socket has failed or was replaced. Its reader reports the loss.
func (c *outbound) sendOnSharedSocket(shared *session) {
	_ = c.sendFrames(shared)
	shared.socket.Close()
	c.shared.CompareAndSwap(shared, nil)
	wakeup.Notify(c.queueFilled)
}

// dialAndSend sends on a socket of its own until that fails or the peer's replaces it. The error is never nil.
func (c *outbound) dialAndSend() (established bool, err error) {
	lifetime := c.transport.getSocketLifetime(c.peer.node)
	socket, err := c.peer.dial(lifetime)
	if err != nil {
		return false, err
	}
	defer socket.Close()
	defer context.AfterFunc(lifetime, func() { socket.Close() })()
	if err := setAcknowledgeTimeout(socket, c.peer.profile.acknowledgeTimeout); err != nil {
		return false, err
	}
	stream, binaryVersion, err := c.performHandshake(socket)
	if err != nil {
		c.transport.maybeReportDataStall(c.peer.node, c.lane, err)
		return false, err
	}
	c.stats.DialCount.Add(1)
	c.isDialed.Store(true)
	defer c.isDialed.Store(false)
	ended, end := context.WithCancelCause(c.transport.lifetime)
	defer end(nil)
	c.transport.watchCertificate(ended, stream)
	c.transport.startGoroutine(func() {
		end(c.transport.receiveFrames(inboundKey{c.peer.node, c.lane, c.index}, socket, bufio.NewReaderSize(stream, readBufferBytes), binaryVersion))
		socket.Close()
	})
	if c.peer.profile == &crossSiteProfile {
		// The peer uses a socket from its first frame on, and this node may have nothing to send.
		c.enqueue(startFrame(nil))
	}
	return true, c.sendFrames(&session{socket: socket, stream: stream, ended: ended, binaryVersion: binaryVersion})
}

func (c *outbound) performHandshake(socket net.Conn) (stream io.ReadWriter, binaryVersion version.Deployment, err error) {
	request := c.newHello()
	stream, reply, err := c.transport.exchangeHandshake(socket, request)
	if err != nil {
		return nil, 0, err
	}
	binaryVersion = version.Deployment(reply.BinaryVersion)
	c.transport.compatibility.recordHandshake(socketKey{inboundKey{c.peer.node, c.lane, c.index}, true}, socket, request, binaryVersion)
	return stream, binaryVersion, socket.SetDeadline(time.Time{})
}

// exchangeHandshake returns an error unless the peer on socket accepts request. It leaves a deadline on socket.
func (t *Transport) exchangeHandshake(socket net.Conn, request hello) (stream io.ReadWriter, reply helloReply, err error) {
	config := t.config
	if err := socket.SetDeadline(time.Now().Add(timing.PeerHandshakeTimeout)); err != nil {
		return nil, reply, err
	}
	stream = socket
	if config.Authenticator != nil {
		secured := newTLSStream(tls.Client, socket, config.Authenticator.PeerDialConfig(request.To))
		if err := secured.Handshake(); err != nil {
			if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
				err = fmt.Errorf("%w: %w", errRejected, err)
			} else if isPlaintextError(err) {
				err = fmt.Errorf("%w: %s", errRejected, tlsMismatchReason)
			}
			return nil, reply, err
		}
		stream = secured
	}
	if err := writeHandshake(stream, request); err != nil {
		return nil, reply, err
	}
	if reply, err = readHandshake[helloReply](stream); err == nil && reply.Refusal != "" {
		err = fmt.Errorf("%w: %s", errRejected, reply.Refusal)
	}
	return stream, reply, err
}
