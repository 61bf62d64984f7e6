package grpccodec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPoolReturnsBuffersOfTheRequestedLength(t *testing.T) {
	var pool bufferPool
	for exponent := range maxBufferExponent + 2 {
		for _, length := range []int{1<<exponent - 1, 1 << exponent, 1<<exponent + 1} {
			pool.Put(new(make([]byte, max(length-1, 0))))
			buffer := pool.Get(length)
			require.Len(t, *buffer, length)
			require.Less(t, cap(*buffer), 4*max(length, 1<<minBufferExponent))
			pool.Put(buffer)
		}
	}
}
