// Package tcpdial opens TCP connections whose timeout excludes the lookup of the host name.
//
// A lookup takes the resolver's whole timeout, 5 s by default, while the first name server is
// down. A shorter timeout that included it would fail every attempt. The resolver bounds it instead.
package tcpdial

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Dial connects to address within timeout of the end of the lookup. onResolved, which may be nil, is called then.
func Dial(ctx context.Context, address string, timeout time.Duration, onResolved func()) (net.Conn, error) {
	dialContext, cancel := context.WithCancel(ctx)
	defer cancel()
	startTimeout := sync.OnceFunc(func() {
		timer := time.AfterFunc(timeout, cancel)
		context.AfterFunc(dialContext, func() { timer.Stop() })
		if onResolved != nil {
			onResolved()
		}
	})
	dialer := net.Dialer{Control: func(string, string, syscall.RawConn) error {
		startTimeout()
		return nil
	}}
	socket, err := dialer.DialContext(dialContext, "tcp", address)
	if err != nil && dialContext.Err() != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("dial tcp %s: no connection within %v: %w", address, timeout, os.ErrDeadlineExceeded)
	}
	return socket, err
}
