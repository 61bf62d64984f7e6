// Package linkemu emulates the wide-area link between two sites with TCP proxies.
//
// A proxied connection stays a reliable, ordered byte stream, as TCP is: delay,
// jitter, loss and cuts change only when bytes arrive. Each connection buffers a
// bounded amount, and beyond that blocks its sender.
package linkemu

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"
)

const (
	maxConnectionsPerProxy = 1024
	dialTimeout            = 5 * time.Second
	// burstInterval is the share of a capped direction that one read may take, so
	// that a bulk transfer delays other connections only briefly.
	burstInterval = 5 * time.Millisecond
)

// Direction is one direction of a link, shared by all connections that cross it.
// It is safe for concurrent use.
type Direction struct {
	state          atomic.Pointer[directionState]
	deliveredBytes atomic.Int64
}

// directionState is replaced as a whole by Set.
type directionState struct {
	Settings
	limiter  *rate.Limiter // Nil without a cap.
	replaced chan struct{}
}

// NewDirection returns a direction with zero Settings.
func NewDirection() *Direction {
	d := &Direction{}
	d.state.Store(&directionState{replaced: make(chan struct{})})
	return d
}

// Set applies settings, which must be valid. Data in flight keeps its arrival time.
func (d *Direction) Set(settings Settings) {
	if d.state.Load().Settings == settings {
		return
	}
	state := &directionState{Settings: settings, replaced: make(chan struct{})}
	if settings.BytesPerSecond > 0 {
		burst := int(float64(settings.BytesPerSecond) * burstInterval.Seconds())
		state.limiter = rate.NewLimiter(rate.Limit(settings.BytesPerSecond), max(burst, packetBytes))
	}
	close(d.state.Swap(state).replaced)
}

// DeliveredBytes returns the number of bytes that have crossed d.
func (d *Direction) DeliveredBytes() int64 { return d.deliveredBytes.Load() }

// waitUntilUncut returns false if abort is closed while d is cut.
func (d *Direction) waitUntilUncut(abort <-chan struct{}) bool {
	for state := d.state.Load(); state.IsCut; state = d.state.Load() {
		select {
		case <-state.replaced:
		case <-abort:
			return false
		}
	}
	return true
}

// Proxy forwards connections to one address across a link.
type Proxy struct {
	Target string
	// Forward carries what the dialer sends, Reverse what Target replies.
	Forward, Reverse *Direction
}

// Serve proxies the connections of listener until ctx ends, then closes them all.
func (p Proxy) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	serveCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	listener = netutil.LimitListener(listener, maxConnectionsPerProxy)
	context.AfterFunc(serveCtx, func() { listener.Close() })
	for {
		dialer, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		connections.Go(func() { p.serveConnection(serveCtx, dialer) })
	}
}

// serveConnection returns once the closing of either end has reached the other.
func (p Proxy) serveConnection(ctx context.Context, dialer net.Conn) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { dialer.Close() })

	forward, reverse := newPipe(p.Forward, p.Reverse), newPipe(p.Reverse, p.Forward)
	goroutines.Go(func() { forward.fill(ctx, dialer) })
	// A connection that opens and closes during a cut never reaches the target.
	if !p.Forward.waitUntilUncut(forward.sourceClosed) {
		return
	}
	target, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", p.Target)
	if err != nil {
		if sleep(ctx, forward.getRoundTrip()) {
			p.Reverse.waitUntilUncut(forward.sourceClosed)
		}
		return
	}
	context.AfterFunc(ctx, func() { target.Close() })
	goroutines.Go(func() { reverse.fill(ctx, target) })
	goroutines.Go(func() {
		defer cancel()
		reverse.drain(ctx, dialer)
	})
	forward.drain(ctx, target)
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return true
	}
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
