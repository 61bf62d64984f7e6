//go:build !linux

package connlimit

// GetDeliveredBytes has no result: it needs the TCP_INFO of Linux.
func (*Conn) GetDeliveredBytes() (byteCount uint64, isKnown bool) { return 0, false }

func (*Conn) getReceivedBytes() int64 { return 0 }
