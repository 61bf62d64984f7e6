package client

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// writeIndex lets reads observe the transaction's own writes. It is built on
// demand, because most transactions do not read after they write.
type writeIndex struct {
	// byKey holds each key's last Put or Delete, if any, and the Adds after it.
	byKey map[string][]*pb.Mutation
	// deleted has the ranges of DeleteRange. Each precedes the mutations in byKey of the keys that it covers.
	deleted      deletedRanges
	indexedCount int
}

// update indexes the mutations that were appended since the last call.
func (index *writeIndex) update(mutations []*pb.Mutation, shardCount int) {
	for _, mutation := range mutations[index.indexedCount:] {
		if mutation.Range != nil {
			added := deletedRanges{[]*pb.KeyRange{mutation.Range}, shardCount}
			maps.DeleteFunc(index.byKey, func(_ string, earlier []*pb.Mutation) bool { return added.containsKey(earlier[0].Key) })
			index.deleted = deletedRanges{append(index.deleted.ranges, mutation.Range), shardCount}
			continue
		}
		if index.byKey == nil {
			index.byKey = make(map[string][]*pb.Mutation)
		}
		var earlier []*pb.Mutation
		if mutation.Kind == pb.Mutation_ADD {
			earlier = index.listMutations(mutation.Key)
		}
		index.byKey[string(mutation.Key)] = append(earlier, mutation)
	}
	index.indexedCount = len(mutations)
}

// listMutations returns the mutations that turn the stored value of key into the transaction's.
func (index *writeIndex) listMutations(key []byte) []*pb.Mutation {
	mutations := index.byKey[string(key)]
	if len(mutations) == 0 && index.deleted.containsKey(key) {
		return []*pb.Mutation{{Kind: pb.Mutation_DELETE, Key: key}}
	}
	return mutations
}

// isOverwritten reports whether the value of key is independent of the stored one.
func (index *writeIndex) isOverwritten(key []byte) bool {
	mutations := index.listMutations(key)
	return len(mutations) > 0 && mutations[0].Kind != pb.Mutation_ADD
}

// listRange returns the mutations of each written key in keyRange, in the order of its scan.
func (index *writeIndex) listRange(keyRange Range, c *Client) [][]*pb.Mutation {
	bounds := kv.Range{Start: keyRange.Start, End: keyRange.End}
	var writes [][]*pb.Mutation
	for _, mutations := range index.byKey {
		key := mutations[0].Key
		if bounds.Contains(key) && (keyRange.shard == nil || int(*keyRange.shard) == c.ShardOfKey(key)) {
			writes = append(writes, mutations)
		}
	}
	slices.SortFunc(writes, func(left, right []*pb.Mutation) int {
		return keyRange.getDirection().Compare(left[0].Key, right[0].Key)
	})
	return writes
}

// applyMutations returns value after the mutations of one key. The bounds of
// Adds are left to the commit. A non-nil error is an *Error.
func applyMutations(value Value, mutations []*pb.Mutation) (Value, error) {
	for _, mutation := range mutations {
		switch mutation.Kind {
		case pb.Mutation_PUT:
			value = Value{Data: bytes.Clone(mutation.Value), Found: true}
		case pb.Mutation_DELETE:
			value = Value{}
		default:
			integer, isInteger := kv.ParseInteger(value.Data)
			if value.Found && !isInteger {
				return Value{}, &Error{Kind: ErrInvalidArgument, Message: "Add needs a value that is a 64-bit integer in decimal", Key: bytes.Clone(mutation.Key)}
			}
			sum, fits := kv.AddIntegers(integer, mutation.Amount)
			if !fits {
				return Value{}, &Error{Kind: ErrInvalidArgument, Message: "Add overflows a 64-bit integer", Key: bytes.Clone(mutation.Key)}
			}
			value = Value{Data: kv.FormatInteger(sum), Found: true}
		}
	}
	return value, nil
}

// mergeWrites applies writes, a result of listRange, to stored rows.
func mergeWrites(stored iter.Seq2[Row, error], writes [][]*pb.Mutation, direction kv.Direction) iter.Seq2[Row, error] {
	if len(writes) == 0 {
		return stored
	}
	return func(yield func(Row, error) bool) {
		remaining := writes
		// yieldWrite consumes the next written key, whose stored value is base.
		yieldWrite := func(base Value) bool {
			mutations := remaining[0]
			remaining = remaining[1:]
			value, err := applyMutations(base, mutations)
			if err != nil {
				yield(Row{}, err)
				return false
			}
			return !value.Found || yield(Row{Key: bytes.Clone(mutations[0].Key), Value: value.Data}, nil)
		}
		for row, err := range stored {
			if err != nil {
				yield(Row{}, err)
				return
			}
			for len(remaining) > 0 && direction.Compare(remaining[0][0].Key, row.Key) < 0 {
				if !yieldWrite(Value{}) {
					return
				}
			}
			if len(remaining) > 0 && bytes.Equal(remaining[0][0].Key, row.Key) {
				if !yieldWrite(Value{Data: row.Value, Found: true}) {
					return
				}
			} else if !yield(row, nil) {
				return
			}
		}
		for len(remaining) > 0 {
			if !yieldWrite(Value{}) {
				return
			}
		}
	}
}
