//go:build !linux

package transport

import (
	"net"
	"time"
)

// setAcknowledgeTimeout does nothing: only Linux has TCP_USER_TIMEOUT. Traffic
// resumes after a partition at TCP's next retransmission.
func setAcknowledgeTimeout(net.Conn, time.Duration) error { return nil }

func postponeRoundTripProbe(net.Conn) (isDone bool, err error) { return true, nil }
