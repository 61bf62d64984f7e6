package transport

import (
	"bufio"
	"errors"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/rawsocket"
)

const (
	// maxReadsPerPoll bounds the time for which one connection delays a pass.
	maxReadsPerPoll = 8
	// While passes poll a socket, polledLowWaterBytes of input wake its goroutine. It then reads beside the passes.
	polledLowWaterBytes = 256 << 10
)

// frameReceiver delivers the messages of one socket, on the socket's goroutine or in a pass.
type frameReceiver struct {
	transport     *Transport
	socket        *rawsocket.Conn
	binaryVersion version.Deployment

	// mutex guards the remaining fields, and so keeps the deliveries in order.
	mutex    sync.Mutex
	source   *bufio.Reader
	frames   frameReader
	receive  Receiver
	delivery Delivery
	// err is the reason why the socket has ended.
	err error
}

// receiveFrames delivers the frames that source reads from socket, until that fails. No delivery follows its return.
func (t *Transport) receiveFrames(key inboundKey, socket *rawsocket.Conn, source *bufio.Reader, binaryVersion version.Deployment) error {
	r := &frameReceiver{
		transport: t, socket: socket, binaryVersion: binaryVersion, source: source, frames: frameReader{source: source},
		receive: t.handler.NewReceiver(), delivery: Delivery{From: key.from, Lane: key.lane},
	}
	if p := t.findPeer(key.from); p != nil && p.profile == &sameSiteProfile && key.lane == wire.DataLane {
		defer t.polling.addTask(&t.polling.readers, r)()
	}
	var err, waitErr error
	for err == nil {
		if err = r.receiveAfterWait(waitErr); err == nil {
			waitErr = socket.WaitUntilReadable()
		}
	}
	if errors.Is(err, errProtocol) {
		t.config.Logger.Error("closing a peer connection", "peer", key.from, "error", err)
	}
	t.maybeReportDataStall(key.from, key.lane, err)
	return err
}

// receiveAfterWait takes the result of the last wait for input, and returns the reason why the socket has ended, if it has.
func (r *frameReceiver) receiveAfterWait(waitErr error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = waitErr
	}
	r.receiveAvailable()
	return r.err
}

// Poll implements pass.Task.
func (r *frameReceiver) Poll() {
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	if r.receiveAvailable(); r.err != nil {
		// That ends the wait of the socket's goroutine. It fails only for a closed socket, which does so too.
		_ = r.socket.SetReadDeadline(time.Now())
	}
}

func (r *frameReceiver) setPolled(isPolled bool) {
	lowWaterBytes := 1
	if isPolled {
		lowWaterBytes = polledLowWaterBytes
	}
	// A lower mark also wakes the socket's goroutine if there is input. The call fails only for a closed socket.
	_ = r.socket.SetLowWater(lowWaterBytes)
}

// receiveAvailable delivers what the socket has, and leaves no complete frame in a buffer.
func (r *frameReceiver) receiveAvailable() {
	r.socket.AllowReads(maxReadsPerPoll)
	for r.err == nil {
		err := r.deliverBufferedFrames()
		if errors.Is(err, rawsocket.ErrWouldBlock) {
			return
		}
		r.err = err
	}
}

// deliverBufferedFrames makes one delivery of the next frame, and of all others that are then complete in the read buffer.
func (r *frameReceiver) deliverBufferedFrames() error {
	t, delivery, byteCount := r.transport, &r.delivery, 0
	for hasFrame := true; hasFrame; hasFrame = isFrameBuffered(r.source) {
		length, err := r.frames.readMessages(delivery)
		if err == nil {
			err = t.checkWitnessKinds(delivery)
		}
		if err != nil {
			return err
		}
		byteCount += length
	}
	if deploymentVersion := t.config.Gate.Get(); r.binaryVersion < deploymentVersion {
		t.compatibility.recordOutdatedPeer(delivery.From, r.binaryVersion, deploymentVersion)
		delivery.keepArbitrationMessages(r.binaryVersion)
	}
	if !t.isDroppingFrom(delivery.From) {
		time.Sleep(t.filter.Load().ReceiveDelay)
		t.dialForDelivery(*delivery)
		r.receive(*delivery)
	}
	t.stats[delivery.Lane].ReceivedBytes.Add(uint64(byteCount))
	clear(delivery.Messages)
	delivery.Messages, delivery.Sizes = delivery.Messages[:0], delivery.Sizes[:0]
	return nil
}
