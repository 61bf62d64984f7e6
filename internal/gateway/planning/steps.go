package planning

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A prepare has one mutation per key, in key order. If its leader could not tell from those
// which Add fails first, it also gets the original mutations as wire.Prepare.Steps.

// listSteps returns the steps of all shards. writes is sorted by sortWrites.
func listSteps(writes []*write) (steps []*write) {
	for shardStart, shardEnd := range findRuns(writes, func(a, b *write) bool { return a.shard == b.shard }) {
		shardWrites := writes[shardStart:shardEnd]
		if !needsSteps(shardWrites) {
			continue
		}
		for start, end := range findRuns(shardWrites, hasSameKey) {
			if keyWrites := shardWrites[start:end]; slices.ContainsFunc(keyWrites, (*write).isAdd) {
				steps = append(steps, keyWrites...)
			}
		}
	}
	slices.SortFunc(steps, func(a, b *write) int { return cmp.Compare(a.index, b.index) })
	return steps
}

// needsSteps reports whether an Add among the writes of one shard shares its key, or is out of request order.
func needsSteps(writes []*write) bool {
	var lastIndex int32
	for start, end := range findRuns(writes, hasSameKey) {
		if keyWrites := writes[start:end]; slices.ContainsFunc(keyWrites, (*write).isAdd) {
			if len(keyWrites) > 1 || keyWrites[0].index < lastIndex {
				return true
			}
			lastIndex = keyWrites[0].index
		}
	}
	return false
}

// packSteps adds the steps to prepares, which is parallel to shards.
func (coalesced *coalescedWrites) packSteps(shards ShardSet, prepares []wire.Prepare) {
	for _, step := range coalesced.steps {
		mutation := kv.Mutation{Kind: step.kind, Key: step.key}
		if step.isAdd() {
			mutation.Payload = step.operand.Append(nil)
		} else if _, isInteger := kv.ParseInteger(step.value); isInteger {
			mutation.Payload = step.value
		}
		prepare := &prepares[shards.FindIndex(step.shard)]
		prepare.Steps = kv.Mutations(prepare.Steps).Append(mutation)
	}
	for _, w := range coalesced.writes {
		if w.readsValue && !w.isAdd() {
			prepare := &prepares[shards.FindIndex(w.shard)]
			prepare.CheckedKeys = append(prepare.CheckedKeys, w.key)
		}
	}
}
