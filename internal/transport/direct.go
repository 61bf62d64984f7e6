package transport

import "os"

var isDirectWriteEnabled = os.Getenv("PLIMSOLL_DIRECT_WRITE") != ""

// tryDirectWrite writes a small frame on the actor's goroutine if the sender is idle.
// Prototype: a full socket buffer would block the actor.
func (c *outbound) tryDirectWrite(frame []byte) bool {
	if !isDirectWriteEnabled || len(frame) > 16<<10 || c.peer.profile != &sameSiteProfile || !c.writeMutex.TryLock() {
		return false
	}
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	isEmpty := c.queue.byteCount == 0
	c.mutex.Unlock()
	if !isEmpty || c.idleStream == nil {
		return false
	}
	// The socket's reader reports a failure.
	_ = c.writeFrames(c.idleStream, frameQueue{last: frame, byteCount: len(frame)})
	return true
}
