package catalog

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// MaxBytes keeps a change of kv.MaxShardCount copies within the transaction limit.
const MaxBytes = kv.MaxTransactionBytes / kv.MaxShardCount

// NewReadRequest returns the read that precedes NewChangeRequest. Its only value is the argument of Decode.
func NewReadRequest() *pb.GetRequest { return &pb.GetRequest{Keys: [][]byte{kv.CatalogKey(0)}} }

// NewChangeRequest returns the internal commit that replaces the catalog at readPoint by next, whose version it increments.
// The two may differ only in declarations whose prefixes start with prefix. The commit is a conflict if the catalog
// has changed since readPoint, but not if a row has. It waits for the standby. The deployment must be at version 6.
//
// unique makes the transaction ID, which is a reserved one: `reconcile apply` must not replay a lost catalog over a newer one.
func NewChangeRequest(next *wire.Catalog, prefix []byte, readPoint *pb.ReadPoint, shardCount int, unique uint32) (*pb.CommitRequest, error) {
	next.Version++
	value, err := next.MarshalVT()
	if err != nil {
		return nil, fmt.Errorf("encode the catalog: %w", err)
	}
	if len(value) > MaxBytes {
		return nil, fmt.Errorf("the declarations of all prefixes would take %d bytes, and the limit is %d", len(value), MaxBytes)
	}
	// In wait-die, the oldest transaction waits for the prefix's writers instead of being refused.
	const oldestPriority = 1
	// A leader recognizes a change by a range in its part. That of a prefix with a hash tag is on one shard, and catalogKeys is on all.
	locked, catalogKeys := GetPrefixRange(prefix), kv.PrefixRange([]byte(kv.CatalogKeyPrefix))
	request := &pb.CommitRequest{
		TransactionId: kv.NewReservedTxnID(kv.Timestamp(readPoint.Timestamp).Epoch(), unique).Append(nil),
		ReadPoint:     readPoint, ReadKeys: NewReadRequest().Keys, Priority: oldestPriority, Durability: pb.Durability_DURABILITY_STANDBY,
		ReadRanges: []*pb.KeyRange{{Start: locked.Start, End: locked.End}, {Start: catalogKeys.Start, End: catalogKeys.End}},
	}
	for shard := range kv.ShardID(shardCount) {
		request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: kv.CatalogKey(shard), Value: value})
	}
	return request, nil
}
