package rawsocket

import "syscall"

// Write implements net.Conn. It first sends what WriteWithoutWaiting has left, so an empty data flushes that.
func (c *Conn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.defersWrites {
		return c.writeOrDefer(data)
	}
	unsent := c.unsent
	c.unsent = nil
	if _, err := c.writeAll(unsent); err != nil {
		return 0, err
	}
	return c.writeAll(data)
}

func (c *Conn) writeAll(data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		c.output.data = data[total:]
		count, err = c.finishTransfer("write", &c.output, c.raw.Write(c.output.attempt))
	}
	return total, err
}

func (c *Conn) writeOrDefer(data []byte) (count int, err error) {
	if len(c.unsent) == 0 && len(data) > 0 {
		c.output.data = data
		controlErr := c.raw.Control(c.output.attemptOnce)
		if c.output.errno == syscall.EAGAIN {
			c.output.count, c.output.errno = 0, 0
		}
		if count, err = c.finishTransfer("write", &c.output, controlErr); err != nil {
			return 0, err
		}
	}
	c.unsent = append(c.unsent, data[count:]...)
	return len(data), nil
}

// WriteWithoutWaiting calls write, during which Write never waits: it keeps what the socket does not
// take. That works below TLS too. It reports whether all is sent, and otherwise a later Write must follow.
func (c *Conn) WriteWithoutWaiting(write func()) (isSent bool) {
	c.setDefersWrites(true)
	write()
	return c.setDefersWrites(false)
}

func (c *Conn) setDefersWrites(defersWrites bool) (isSent bool) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.defersWrites = defersWrites
	return len(c.unsent) == 0
}
