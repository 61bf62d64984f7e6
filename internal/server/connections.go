package server

import (
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

const (
	// maxHeaderBytes has room for the longest key in percent-encoding.
	maxHeaderBytes = 32 << 10

	// A connection takes about 50 KiB and a call 8 KiB, so each may use up to a fifth of the memory.
	memoryPerConnection = 256 * config.KiB
	memoryPerCall       = 64 * config.KiB
	minConnectionCount  = 2048
	minCallCount        = 4 * maxConcurrentStreams
	maxPeerHandshakes   = 1024
)

// connectionLimits bounds what callers can open.
type connectionLimits struct{ grpcCount, httpCount, peerHandshakeCount, callCount int }

// newConnectionLimits takes at most 3/8 of the file descriptors. Half are for tables, and the rest for peers and the log.
func newConnectionLimits(memory config.ByteSize) connectionLimits {
	fileCount, connectionCount := machine.GetOpenFileLimit(), max(int(memory/memoryPerConnection), minConnectionCount)
	return connectionLimits{
		grpcCount: min(fileCount/4, connectionCount), httpCount: min(fileCount/16, connectionCount/4),
		peerHandshakeCount: min(fileCount/16, maxPeerHandshakes), callCount: max(int(memory/memoryPerCall), minCallCount),
	}
}
