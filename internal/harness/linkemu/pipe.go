package linkemu

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	slabBytes = 256 << 10
	// maxSlabCount bounds a pipe at 16 MiB, which allows 270 MB/s at a delay of 60 ms.
	maxSlabCount  = 64
	maxChunkCount = 1024
	// After a read that empties the socket, a delayed pipe pauses for
	// coalesceInterval. This bounds its system calls whatever the message rate.
	coalesceInterval = time.Millisecond
	minCoalesceDelay = 20 * coalesceInterval
)

// slab is the memory for consecutive chunks.
type slab [slabBytes]byte

var slabPool = sync.Pool{New: func() any { return new(slab) }}

// chunk is the result of one read.
type chunk struct {
	data    []byte
	arrival time.Time
	// filledSlab is set on the last chunk of a slab.
	filledSlab *slab
	isLast     bool
}

// pipe carries one direction of one connection.
type pipe struct {
	direction, opposite *Direction
	chunks              chan chunk
	slabPermits         chan struct{}
	sourceClosed        chan struct{}
}

func newPipe(direction, opposite *Direction) *pipe {
	return &pipe{
		direction:    direction,
		opposite:     opposite,
		chunks:       make(chan chunk, maxChunkCount),
		slabPermits:  make(chan struct{}, maxSlabCount),
		sourceClosed: make(chan struct{}),
	}
}

func (p *pipe) getRoundTrip() time.Duration {
	return p.direction.state.Load().Delay + p.opposite.state.Load().Delay
}

// fill queues what source sends, until source closes or ctx ends.
func (p *pipe) fill(ctx context.Context, source io.Reader) {
	defer close(p.sourceClosed)
	for {
		select {
		case p.slabPermits <- struct{}{}:
		case <-ctx.Done():
			return
		}
		if !p.fillSlab(ctx, source, slabPool.Get().(*slab)) {
			return
		}
	}
}

// fillSlab returns true if it filled buffer and source is still open.
func (p *pipe) fillSlab(ctx context.Context, source io.Reader, buffer *slab) bool {
	for free := buffer[:]; len(free) > 0; {
		readLimit := len(free)
		if limiter := p.direction.state.Load().limiter; limiter != nil {
			readLimit = min(readLimit, limiter.Burst())
		}
		byteCount, err := source.Read(free[:readLimit])

		state := p.direction.state.Load() // The read may have blocked across a change.
		if !waitForBandwidth(ctx, state, byteCount) {
			return false
		}
		transit := state.sampleTransitTime(byteCount, p.getRoundTrip(), rand.Float64)
		next := chunk{data: free[:byteCount], arrival: time.Now().Add(transit), isLast: err != nil}
		if free = free[byteCount:]; len(free) == 0 {
			next.filledSlab = buffer
		}
		select {
		case p.chunks <- next:
		case <-ctx.Done():
			return false
		}
		if next.isLast {
			return false
		}
		if byteCount < readLimit && state.Delay >= minCoalesceDelay {
			time.Sleep(coalesceInterval)
		}
	}
	return true
}

func waitForBandwidth(ctx context.Context, state *directionState, byteCount int) bool {
	for state.limiter != nil && byteCount > 0 {
		portion := min(byteCount, state.limiter.Burst())
		if state.limiter.WaitN(ctx, portion) != nil {
			return false
		}
		byteCount -= portion
	}
	return true
}

// drain delivers chunks in order, so a late one holds back those behind it. It
// returns after the last chunk or when ctx ends.
func (p *pipe) drain(ctx context.Context, destination io.Writer) {
	for {
		var next chunk
		select {
		case next = <-p.chunks:
		case <-ctx.Done():
			return
		}
		if !sleep(ctx, time.Until(next.arrival)) || !p.direction.waitUntilUncut(ctx.Done()) {
			return
		}
		// If destination has closed, the opposite pipe reports that after its own delay.
		byteCount, _ := destination.Write(next.data)
		p.direction.deliveredBytes.Add(int64(byteCount))
		if next.isLast {
			return
		}
		if next.filledSlab != nil {
			slabPool.Put(next.filledSlab)
			<-p.slabPermits
		}
	}
}
