package grpccodec

import (
	"math/bits"
	"sync"
)

// The capacities of pooled buffers are the powers of two with these exponents. gRPC does not return a buffer of up to 1 KiB.
const minBufferExponent, maxBufferExponent = 11, 19

// Buffers is a mem.BufferPool that, unlike gRPC's own, does not zero its buffers. Its users overwrite all of a buffer's length.
var Buffers = &bufferPool{}

type bufferPool struct {
	// The buffers in tiers[i] have a capacity of at least 1<<(minBufferExponent+i).
	tiers [maxBufferExponent - minBufferExponent + 1]sync.Pool
}

// Get returns a buffer of length bytes with undefined contents.
func (p *bufferPool) Get(length int) *[]byte {
	exponent := max(bits.Len(uint(max(length, 1)-1)), minBufferExponent)
	if exponent > maxBufferExponent {
		return new(make([]byte, length))
	}
	if buffer, found := p.tiers[exponent-minBufferExponent].Get().(*[]byte); found {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

// Put recycles buffer, which may have been grown, unless it is too small or too large.
func (p *bufferPool) Put(buffer *[]byte) {
	if exponent := bits.Len(uint(cap(*buffer))) - 1; exponent >= minBufferExponent && exponent <= maxBufferExponent {
		p.tiers[exponent-minBufferExponent].Put(buffer)
	}
}
