package connlimit

import "golang.org/x/sys/unix"

// GetDeliveredBytes returns how many bytes the peer has acknowledged. A blocked Write shows no
// progress until much of the socket's buffer is free, which takes seconds on a slow link.
func (c *Conn) GetDeliveredBytes() (byteCount uint64, isKnown bool) {
	info, isKnown := c.readTCPInfo()
	return info.Bytes_acked, isKnown
}

// getReceivedBytes returns zero if the connection is closed.
func (c *Conn) getReceivedBytes() int64 {
	info, _ := c.readTCPInfo()
	return int64(info.Bytes_received)
}

func (c *Conn) readTCPInfo() (result unix.TCPInfo, isKnown bool) {
	socket, err := c.SyscallConn()
	if err != nil {
		return result, false
	}
	// Control fails without calling the function if the connection is closed.
	_ = socket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			result, isKnown = *info, true
		}
	})
	return result, isKnown
}
