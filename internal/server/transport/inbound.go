package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
	"github.com/jinhai-freight/plimsoll/internal/sys/rawsocket"
)

const readBufferBytes = 64 << 10

func wrapSocket(socket net.Conn) *rawsocket.Conn { return rawsocket.Wrap(socket.(*net.TCPConn)) }

// inboundKey identifies a connection across redials.
type inboundKey struct {
	from  kv.NodeID
	lane  wire.Lane
	index uint8
}

func (h hello) getInboundKey() inboundKey { return inboundKey{h.From, h.Lane, h.Index} }

// Serve accepts connections in the background. The Transport takes ownership of listener.
// Before StartDelivery, it only completes the other site's handshakes, which take three long round trips.
func (t *Transport) Serve(listener net.Listener) {
	context.AfterFunc(t.lifetime, func() { listener.Close() })
	t.startGoroutine(func() {
		warnings := &rate.Sometimes{First: 5, Interval: 5 * time.Second}
		handshakes := connlimit.NewLimiter(cmp.Or(t.config.MaxHandshakeCount, math.MaxInt))
		for {
			socket, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				warnings.Do(func() { t.config.Logger.Warn("cannot accept a peer connection", "error", err) })
				time.Sleep(timing.AcceptRetryDelay)
			default:
				// No slot is ever confirmed, so the newest connection always gets one.
				if slot := handshakes.Admit(socket); !t.startGoroutine(func() { t.serveSocket(wrapSocket(socket), slot, warnings) }) {
					socket.Close()
				}
			}
		}
	})
}

// StartDelivery lets the accepted connections call the Handler.
func (t *Transport) StartDelivery() { close(t.deliveryStarted) }

// waitForDelivery returns an error if the Transport closes before StartDelivery is called.
func (t *Transport) waitForDelivery() error {
	select {
	case <-t.deliveryStarted:
		return nil
	case <-t.lifetime.Done():
		return t.lifetime.Err()
	}
}

func (t *Transport) serveSocket(socket *rawsocket.Conn, slot *connlimit.Slot, warnings *rate.Sometimes) {
	defer socket.Close()
	defer context.AfterFunc(t.lifetime, func() { socket.Close() })()
	request, stream, err := t.acceptHandshake(socket)
	slot.Release()
	if err != nil {
		if !errors.Is(err, io.EOF) && t.lifetime.Err() == nil {
			warnings.Do(func() {
				t.config.Logger.Warn("refused a peer connection", "address", socket.RemoteAddr().String(), "error", err)
			})
		}
		return
	}
	key, binaryVersion := request.getInboundKey(), version.Deployment(request.BinaryVersion)
	ended, end := context.WithCancelCause(t.lifetime)
	defer end(nil)
	t.watchCertificate(ended, stream)
	// A paused node finds abandoned connections in its accept queue. They carry no
	// frame, and must not replace the live one.
	reader := bufio.NewReaderSize(stream, readBufferBytes)
	if _, err := reader.Peek(1); err != nil || t.waitForDelivery() != nil {
		return
	}
	// The peer may have withheld its first frame until its certificate had become invalid.
	if t.checkCertificate(stream, key.from) != nil {
		return
	}
	accepted := &session{socket: socket, stream: stream, ended: ended, binaryVersion: binaryVersion}
	t.registerInbound(key, socket)
	t.notifyOutbound(key, accepted)
	end(t.receiveFrames(key, socket, reader, binaryVersion))
	if t.unregisterInbound(key, socket) && !t.mayHaveMoved(key) {
		t.reportConnectionLost(key.from, key.lane)
	}
}

// findOutbound returns the sending side of the connection key, or nil.
func (t *Transport) findOutbound(key inboundKey) *outbound {
	peer := t.findPeer(key.from)
	if peer == nil || int(key.index) >= len(peer.connections[key.lane]) {
		return nil
	}
	return peer.connections[key.lane][key.index]
}

// notifyOutbound lets the sending side react to a socket that the peer has dialed.
func (t *Transport) notifyOutbound(key inboundKey, accepted *session) {
	c := t.findOutbound(key)
	if c == nil {
		return
	}
	// Between the sites, this saves a handshake. It also means that a switchover, which
	// reverses the change streams while writes are paused, does not wait for one.
	isUsable := !c.peer.profile.movesSockets || key.from < t.config.Node
	if isUsable && setAcknowledgeTimeout(accepted.socket, c.peer.profile.acknowledgeTimeout) == nil {
		c.shared.Store(accepted)
		c.wake()
	}
	if key.lane == wire.ControlLane {
		c.peer.cancelBackoff()
	}
}

// mayHaveMoved reports whether the peer may have closed its socket to use this node's.
// If the peer has died instead, that socket ends too, and reports the loss.
func (t *Transport) mayHaveMoved(key inboundKey) bool {
	c := t.findOutbound(key)
	return c != nil && c.peer.profile.movesSockets && key.from > t.config.Node && c.isDialed.Load()
}

func (t *Transport) acceptHandshake(socket net.Conn) (hello, io.ReadWriter, error) {
	if err := socket.SetDeadline(time.Now().Add(timing.PeerHandshakeTimeout)); err != nil {
		return hello{}, nil, err
	}
	stream := socket
	if authenticator := t.config.Authenticator; authenticator != nil {
		stream = newTLSStream(tls.Server, socket, authenticator.PeerServerConfig())
	}
	request, err := readHandshake[hello](stream)
	if isPlaintextError(err) || errors.Is(err, errProtocol) && t.config.Authenticator == nil {
		// A dialer with TLS cannot read the reply, but recognizes it as plaintext.
		_ = writeHandshake(socket, helloReply{Refusal: tlsMismatchReason})
	}
	if err != nil {
		return hello{}, nil, err
	}
	if refusal := errors.Join(request.validate(t.config), t.checkCertificate(stream, request.From)); refusal != nil {
		// The connection is closed whether or not the peer receives the reason.
		_ = writeHandshake(stream, helloReply{Refusal: refusal.Error()})
		return hello{}, nil, refusal
	}
	if !request.IsCrossSite {
		if err := t.waitForDelivery(); err != nil {
			return hello{}, nil, err
		}
	}
	if err := writeHandshake(stream, helloReply{BinaryVersion: uint32(version.Latest)}); err != nil {
		return hello{}, nil, err
	}
	t.compatibility.recordHandshake(socketKey{inboundKey: request.getInboundKey()}, socket, request, version.Deployment(request.BinaryVersion))
	if request.Address != "" {
		if t.findPeer(request.From) == nil {
			// A node that has been removed or replaced must be told so, and one that has joined may have a newer state.
			t.SetPeer(request.From, request.Address, request.IsCrossSite)
		}
		t.findPeer(request.From).announcedAddress.Store(&request.Address)
	}
	return request, stream, socket.SetDeadline(time.Time{})
}

func (t *Transport) checkCertificate(stream io.ReadWriter, claimed kv.NodeID) error {
	secured, ok := stream.(*tlsStream)
	if !ok {
		return nil
	}
	certified, err := t.config.Authenticator.IdentifyPeer(secured.ConnectionState())
	if err == nil && certified != claimed {
		err = fmt.Errorf("the certificate of node %d is not valid for node %d", certified, claimed)
	}
	return err
}

// registerInbound makes socket the current connection for key, and closes its predecessor.
func (t *Transport) registerInbound(key inboundKey, socket net.Conn) {
	t.mutex.Lock()
	replaced := t.inbound[key]
	t.inbound[key] = socket
	t.mutex.Unlock()
	if replaced != nil {
		replaced.Close()
	}
}

// unregisterInbound reports whether socket was still the current connection for key.
func (t *Transport) unregisterInbound(key inboundKey, socket net.Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inbound[key] != socket {
		return false
	}
	delete(t.inbound, key)
	return true
}
