package shard

import (
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// A value of up to maxAlwaysLoadedBytes is loaded even if it exceeds the byte limit, since the next read will need it.
	maxAlwaysLoadedBytes = 128 << 10
	maxSizeHintCount     = 1 << 14
)

// slowReads holds the reads that wait for the disk or for a lock, so that a gateway's repeat does not run them again.
type slowReads map[slowReadKey]slowRead

type slowReadKey struct {
	from      kv.NodeID
	requestID uint64
}

type slowRead struct {
	*read
	expiry time.Duration
}

func (reads slowReads) add(rd *read, expiry time.Duration) {
	rd.isSlow = true
	reads[slowReadKey{rd.from, rd.request.RequestId}] = slowRead{rd, expiry}
}

func (reads slowReads) remove(rd *read) {
	if rd.isSlow {
		delete(reads, slowReadKey{rd.from, rd.request.RequestId})
	}
}

func (reads slowReads) isRunning(from kv.NodeID, request *wire.Read) bool {
	running, exists := reads[slowReadKey{from, request.RequestId}]
	return exists && !running.isAbandoned()
}

func (reads slowReads) removeExpired(now time.Duration) {
	maps.DeleteFunc(reads, func(_ slowReadKey, running slowRead) bool { return now >= running.expiry || running.isAbandoned() })
}

// sizeHints maps the hashes of keys to the lengths of their large values, so that a read whose
// byte limit is too low costs no load. A wrong hint costs the gateway one more round trip.
type sizeHints map[uint64]int

func (hints sizeHints) record(key []byte, valueBytes int) {
	switch {
	case valueBytes > maxAlwaysLoadedBytes:
		if len(hints) >= maxSizeHintCount {
			clear(hints)
		}
		hints[xxhash.Sum64(key)] = valueBytes
	case len(hints) > 0:
		delete(hints, xxhash.Sum64(key))
	}
}

// get returns zero if there is no hint for key.
func (hints sizeHints) get(key []byte) int { return hints[xxhash.Sum64(key)] }
