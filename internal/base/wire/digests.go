package wire

import (
	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func init() {
	register[StreamPositions](ToAgent, ControlLane)
	register[DigestVector](ToAgent, ControlLane)
}

// Kind implements Message.
func (*StreamPositions) Kind() Kind { return 110 }

// Kind implements Message.
func (*DigestVector) Kind() Kind { return 111 }

// AddPosition appends one element to each list.
func (positions *StreamPositions) AddPosition(shard kv.ShardID, timestamp kv.Timestamp, digest uint64) {
	positions.Shards = append(positions.Shards, uint32(shard))
	positions.Timestamps, positions.Digests = append(positions.Timestamps, uint64(timestamp)), append(positions.Digests, digest)
}

// ComputeHash returns CrossSiteHeartbeat.MatchedVectorHash for vector, which is never zero.
func (vector *DigestVector) ComputeHash() uint64 { return xxhash.Sum64(Marshal(vector)) | 1 }

// AreDigestsEqual compares two commit digests. Zero means unknown, and equals nothing.
func AreDigestsEqual(left, right uint64) bool { return left != 0 && left == right }
