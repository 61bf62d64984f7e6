package transport

import (
	"context"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/flush"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/wakeup"
)

// frameSender writes a connection's queue to one socket, on the connection's goroutine or in a pass.
type frameSender struct {
	connection *outbound

	// mutex guards the remaining fields, and so keeps the frames in order.
	mutex   sync.Mutex
	current *session
	// spare is the buffer of the last write.
	spare []byte
	// err is the reason why the socket is no longer used.
	err error
}

// isFlushedByPasses reports whether a frame in the queue needs no wake-up. Its caller has queued the frame already.
func (c *outbound) isFlushedByPasses() bool {
	return c.lane == wire.DataLane && c.transport.polling.isActive.Load() && c.isConnected.Load()
}

// sendFrames sends on current until that fails or is replaced. No write follows its return.
func (c *outbound) sendFrames(current *session) (err error) {
	s := &frameSender{connection: c, current: current}
	if c.lane == wire.DataLane {
		defer c.transport.polling.addTask(&c.transport.polling.writers, s)()
	}
	c.isConnected.Store(true)
	defer c.isConnected.Store(false)
	defer c.fallbackBytes.Store(0)
	defer c.scheduleRedials()
	defer func() { _ = s.writeOrStop(err) }()
	var spacer flush.Spacer
	for {
		if shared := c.findSharedSocket(); shared != nil && shared != current && c.peer.profile.movesSockets {
			return errMoved
		}
		if err := s.writeOrStop(nil); err != nil {
			return err
		}
		select {
		case <-c.queueFilled:
		case <-current.ended.Done():
			return context.Cause(current.ended)
		}
		if getIntervals := c.transport.config.GetFlushIntervals; getIntervals != nil && c.lane == wire.DataLane {
			spacer.Wait(getIntervals().Write, c.urgentFrame)
		}
	}
}

// writeOrStop writes the queue or, if cause is not nil, prevents all later writes. It returns the first failure or cause.
func (s *frameSender) writeOrStop(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = cause
	}
	s.writeQueue()
	return s.err
}

// Poll implements pass.Task.
func (s *frameSender) Poll() {
	if !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	if s.writeQueue(); s.err != nil {
		wakeup.Notify(s.connection.queueFilled)
	}
}

func (s *frameSender) setPolled(isPolled bool) {
	if !isPolled {
		wakeup.Notify(s.connection.queueFilled)
	}
}

// writeQueue writes a whole chunk with one call, so writes grow with the load.
func (s *frameSender) writeQueue() {
	if s.err != nil {
		return
	}
	frames := s.connection.swapQueue(s.spare[:0])
	if frames.byteCount > 0 {
		s.err = s.connection.writeFrames(s.current, frames)
	}
	if s.spare = frames.last; cap(s.spare) > maxRetainedBufferBytes {
		s.spare = nil
	}
}

func (c *outbound) writeFrames(current *session, frames frameQueue) error {
	if c.peer.profile == &crossSiteProfile && c.lane != wire.BulkLane {
		if err := current.maybeResetBBR(time.Now()); err != nil {
			c.stats.DroppedBytes.Add(uint64(frames.byteCount))
			return err
		}
	}
	for index := range len(frames.full) + 1 {
		chunk := frames.last
		if index < len(frames.full) {
			chunk = frames.full[index]
		}
		encoded := chunk
		if current.binaryVersion < c.transport.config.Gate.Get() {
			var err error
			if encoded, err = filterArbitrationFrames(chunk, current.binaryVersion); err != nil {
				return err
			}
		}
		if c.peer.profile == &crossSiteProfile && len(chunk) <= maxCompressibleBytes && !c.transport.crossSiteLoad.isHeavy() {
			encoded = current.dictionary.compressFrames(encoded)
		}
		if _, err := current.stream.Write(encoded); err != nil {
			c.stats.DroppedBytes.Add(uint64(frames.byteCount))
			c.transport.maybeReportDataStall(c.peer.node, c.lane, err)
			return err
		}
		frames.byteCount -= len(chunk)
		c.stats.WriteCount.Add(1)
		c.stats.SentBytes.Add(uint64(len(encoded)))
	}
	if c.lane == wire.DataLane && c.peer.profile == &sameSiteProfile {
		c.transport.QueueTimes.Record(time.Since(frames.sampleTime), frames.frameCount)
	}
	return nil
}
