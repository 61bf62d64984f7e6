package gateway

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// WriteScope is the set of keys that a caller may write. It must not be able to hold up the writers of any other key.
type WriteScope interface {
	CanWrite(key []byte) bool
	// CanWriteRange takes an empty end for no upper bound.
	CanWriteRange(start, end []byte) bool
	// ListWritableRanges returns the parts of a range for which CanWriteRange holds.
	ListWritableRanges(start, end []byte) []kv.Range
}

// reduceToScope returns the distinct parts of ranges that the caller may write. Those are at most two per range and one per prefix.
func (p planner) reduceToScope(ranges []*pb.KeyRange) (parts []*pb.KeyRange) {
	if p.scope == nil {
		return ranges
	}
	for _, bounds := range ranges {
		for _, writable := range p.scope.ListWritableRanges(bounds.GetStart(), bounds.GetEnd()) {
			if part := (&pb.KeyRange{Start: writable.Start, End: writable.End, Shard: bounds.Shard}); !slices.ContainsFunc(parts, func(other *pb.KeyRange) bool { return proto.Equal(other, part) }) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// isReadOnlyKey reports whether key is a system key that the call cannot write, or outside its scope.
func (p planner) isReadOnlyKey(key []byte) bool {
	return !p.IsInternal && !kv.HasTrait(key, kv.ClientWritable) || p.scope != nil && !p.scope.CanWrite(key)
}

// isReadOnlyRange reports whether the call cannot delete bounds. Other ranges end before the system keys.
func (p planner) isReadOnlyRange(bounds *pb.KeyRange) bool {
	return !p.IsInternal && kv.IsSystemKey(bounds.GetStart()) || p.scope != nil && !p.scope.CanWriteRange(bounds.GetStart(), bounds.GetEnd())
}

// findReadOnlyShards returns the shards whose prepares take shared locks on keys that the call cannot write.
func (p planner) findReadOnlyShards(prepares []wire.Prepare) (shards planning.ShardSet) {
	for index := range prepares {
		prepare := &prepares[index]
		if slices.ContainsFunc(prepare.ReadKeys, p.isReadOnlyKey) || slices.ContainsFunc(prepare.ReadRanges, p.isReadOnlyRange) ||
			slices.ContainsFunc(prepare.Conditions, func(condition *pb.Condition) bool { return p.isReadOnlyKey(condition.GetKey()) }) {
			shards = shards.AddShard(kv.ShardID(prepare.Shard))
		}
	}
	return shards
}
