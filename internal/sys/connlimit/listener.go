package connlimit

import (
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const refusalWarningInterval = 10 * time.Second

// Conn is a connection from a listener that LimitListener returned.
type Conn struct {
	*net.TCPConn
	*Slot
	// AnonymousCallCount lets a server bound the connection's calls that need no credentials.
	AnonymousCallCount atomic.Int64
	backlog            backlog
}

// localAddress leads from a request to its connection. Both gRPC and net/http expose it.
type localAddress struct {
	net.Addr
	conn *Conn
}

// FindConn returns the connection whose LocalAddr method returned address.
func FindConn(address net.Addr) *Conn { return address.(localAddress).conn }

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return localAddress{c.TCPConn.LocalAddr(), c} }

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.Release()
	return c.TCPConn.Close()
}

type listener struct {
	net.Listener
	limiter   *Limiter
	onRefusal func()
}

// LimitListener returns a listener with at most maxCount open connections. inner must listen on TCP.
// It warns about refusals, at most every refusalWarningInterval.
func LimitListener(inner net.Listener, maxCount int, logger *slog.Logger) net.Listener {
	warnings := &rate.Sometimes{Interval: refusalWarningInterval}
	return listener{inner, NewLimiter(maxCount), func() {
		warnings.Do(func() {
			logger.Warn("refusing connections at the connection limit; share clients, or raise budgets.memory and the limit of open files",
				"address", inner.Addr().String(), "limit", maxCount)
		})
	}}
}

func (l listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if slot := l.limiter.Admit(socket); slot != nil {
			return &Conn{TCPConn: socket.(*net.TCPConn), Slot: slot}, nil
		}
		l.onRefusal()
	}
}
