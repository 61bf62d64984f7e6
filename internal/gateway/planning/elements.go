package planning

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Element is a condition or a mutation.
type Element struct {
	// KeyHash stands for the key, which would retain the whole request.
	KeyHash              uint64
	Shard                kv.ShardID
	IsCondition, MayFail bool
}

// listElements returns the conditions and then the mutations, or nil if none of them can fail.
func (p Planner) listElements(conditions []*pb.Condition, mutations []*pb.Mutation) []Element {
	isAdd := func(mutation *pb.Mutation) bool { return mutation.Kind == pb.Mutation_ADD }
	if len(conditions) == 0 && !slices.ContainsFunc(mutations, isAdd) {
		return nil
	}
	elements := make([]Element, 0, len(conditions)+len(mutations))
	addElement := func(key []byte, isCondition, mayFail bool) {
		elements = append(elements, Element{xxhash.Sum64(key), kv.ShardOfKey(key, p.ShardCount), isCondition, mayFail})
	}
	for _, condition := range conditions {
		addElement(condition.Key, true, true)
	}
	for _, mutation := range mutations {
		addElement(mutation.Key, false, isAdd(mutation))
	}
	return elements
}
