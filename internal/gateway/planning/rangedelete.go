package planning

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A DELETE_RANGE has two effects. That on the request's own keys follows from the request, and is planned
// here. That on the stored rows is left to an Expansion. See journal/range-deletes.md.

func isRangeDelete(mutation *pb.Mutation) bool { return mutation.GetKind() == pb.Mutation_DELETE_RANGE }

func checkRangeDelete(mutation *pb.Mutation) *pb.Error {
	switch start := mutation.Range.GetStart(); {
	case len(mutation.Key)+len(mutation.Value) > 0 || hasOperand(mutation):
		// The previous release refuses an empty key. With a key, its Resolve would ask only that key's shard.
		return newKeyError(pb.Error_INVALID_ARGUMENT, mutation.Key, "DELETE_RANGE takes only range, and no key, value, amount, minimum or maximum")
	case len(start)+len(mutation.Range.GetEnd()) == 0:
		return newError(pb.Error_INVALID_ARGUMENT, "the range to delete has neither a start nor an end")
	case kv.IsSystemKey(start):
		return newKeyError(pb.Error_PERMISSION_DENIED, start, "keys that start with %q are reserved", kv.SystemKeyPrefix)
	}
	return nil
}

// addDeletedRanges validates the range deletes of request, and adds their shards to shards, whether or not those have rows.
func (p Planner) addDeletedRanges(shards ShardSet, request *pb.CommitRequest) (ShardSet, []ShardRange, *pb.Error) {
	var requested []*pb.KeyRange
	for _, mutation := range request.Mutations {
		if !isRangeDelete(mutation) {
			continue
		}
		if err := checkRangeDelete(mutation); err != nil {
			return nil, nil, err
		}
		requested = append(requested, mutation.Range)
	}
	switch count := len(requested); {
	case count > kv.MaxTransactionRangeDeletes:
		return nil, nil, newError(pb.Error_LIMIT_EXCEEDED, "the transaction deletes %d ranges, and the limit is %d", count, kv.MaxTransactionRangeDeletes)
	case count > 0 && len(request.VoteShards) > 0:
		// A caller that derives the participants from the keys would report a commit without the votes of the ranges' shards.
		return nil, nil, newError(pb.Error_INVALID_ARGUMENT, "a commit with DELETE_RANGE cannot have vote_shards")
	}
	return p.PlanRanges(shards, requested)
}

// countDeletedRanges sets DeletedRangeCount in prepares, which is parallel to shards.
func countDeletedRanges(deleted []ShardRange, shards ShardSet, prepares []wire.Prepare) {
	for _, planned := range deleted {
		for shard := planned.FirstShard; shard < planned.EndShard; shard++ {
			prepares[shards.FindIndex(shard)].DeletedRangeCount++
		}
	}
}

func (p Planner) containsKey(planned ShardRange, key []byte) bool {
	if !planned.getKeys().Contains(key) {
		return false
	}
	shard := kv.ShardOfKey(key, p.ShardCount)
	return shard >= planned.FirstShard && shard < planned.EndShard
}

// replaceRangeDeletes returns mutations of single keys that have the same effect on the keys that mutations names.
// deleted has one element per range delete. The result has at most one further DELETE per mutation and one per key.
func (p Planner) replaceRangeDeletes(mutations []*pb.Mutation, deleted []ShardRange) (replaced []*pb.Mutation) {
	if len(deleted) == 0 {
		return mutations
	}
	addDelete := func(key []byte) { replaced = append(replaced, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: key}) }
	// liveKeys has the keys of the mutations so far that no later range has covered.
	var liveKeys [][]byte
	isWritten, rangeCount := map[string]bool{}, 0
	for _, mutation := range mutations {
		if isRangeDelete(mutation) {
			liveKeys = slices.DeleteFunc(liveKeys, func(key []byte) bool {
				isCovered := p.containsKey(deleted[rangeCount], key)
				if isCovered {
					addDelete(key)
				}
				return isCovered
			})
			rangeCount++
			continue
		}
		key := mutation.GetKey()
		readsStoredValue := mutation.GetKind() == pb.Mutation_ADD && !isWritten[string(key)]
		if readsStoredValue && slices.ContainsFunc(deleted[:rangeCount], func(planned ShardRange) bool { return p.containsKey(planned, key) }) {
			addDelete(key)
		}
		replaced, liveKeys, isWritten[string(key)] = append(replaced, mutation), append(liveKeys, key), true
	}
	return replaced
}
