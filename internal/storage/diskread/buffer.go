package diskread

import (
	"sync"
	"unsafe"
)

// maxAlignment is the largest logical block size that direct reads support.
const maxAlignment = 4096

// MaxPooledLength is the largest Request.Length whose memory is reused.
const MaxPooledLength = 256 << 10

// bufferPools is ascending by size. A buffer has room to widen its read at both ends.
var bufferPools = [...]bufferPool{{byteCount: 16 << 10}, {byteCount: 72 << 10}, {byteCount: MaxPooledLength + 2*maxAlignment}}

type bufferPool struct {
	byteCount int
	buffers   sync.Pool
}

// buffer is memory at an address that O_DIRECT accepts. Its methods accept nil.
type buffer struct {
	data []byte
	// pool is nil for a buffer that is larger than those of all pools.
	pool *bufferPool
}

// grow returns b, or releases it and returns a buffer of at least byteCount bytes.
func (b *buffer) grow(byteCount int) *buffer {
	if b != nil && len(b.data) >= byteCount {
		return b
	}
	b.release()
	for index := range bufferPools {
		if pool := &bufferPools[index]; byteCount <= pool.byteCount {
			if pooled, ok := pool.buffers.Get().(*buffer); ok {
				return pooled
			}
			return &buffer{data: allocateAligned(pool.byteCount), pool: pool}
		}
	}
	return &buffer{data: allocateAligned(byteCount)}
}

func (b *buffer) release() {
	if b != nil && b.pool != nil {
		b.pool.buffers.Put(b)
	}
}

func allocateAligned(byteCount int) []byte {
	data := make([]byte, byteCount+maxAlignment)
	return data[-uintptr(unsafe.Pointer(&data[0]))%maxAlignment:][:byteCount]
}
