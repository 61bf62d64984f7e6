package planning

import (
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

// appendElements appends the conditions and then the mutations of request, unless none of them can fail.
func (keys *keyTable) appendElements(elements []Element, request *pb.CommitRequest) []Element {
	start, mayFail := len(elements), len(request.Conditions) > 0
	for index, condition := range request.Conditions {
		elements = append(elements, Element{xxhash.Sum64(condition.Key), keys.readShards[len(request.ReadKeys)+index], true, true})
	}
	for index := range keys.writes {
		w := &keys.writes[index]
		elements, mayFail = append(elements, Element{w.keyHash, w.shard, false, w.isAdd()}), mayFail || w.isAdd()
	}
	if !mayFail {
		return elements[:start]
	}
	return elements
}
