package planning

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// write is a validated mutation, or the combined effect of several on one key.
type write struct {
	shard kv.ShardID
	// index is the position in the request.
	index      int32
	keyHash    uint64
	kind       kv.MutationKind
	key, value []byte
	operand    kv.Operand
	// readsValue means that an Add operates on the key's stored value. hasBound means that the caller has bounded an Add.
	readsValue, hasBound bool
}

func (w *write) isAdd() bool { return w.kind == kv.Add }

func hasSameKey(a, b *write) bool { return a.keyHash == b.keyHash && bytes.Equal(a.key, b.key) }

// coalescedWrites holds the mutations of a request in the form that the shards get.
type coalescedWrites struct {
	// writes has one element per key, sorted by shard and key.
	writes []*write
	// steps is the result of listSteps.
	steps []*write
}

// parseMutations validates mutations, and stores them as keys.writes.
func (p Planner) parseMutations(keys *keyTable, mutations []*pb.Mutation) *pb.Error {
	keys.writes = slices.Grow(keys.writes, len(mutations))[:len(mutations)]
	for index, mutation := range mutations {
		w := &keys.writes[index]
		if err := p.parseMutation(w, mutation); err != nil {
			return err
		}
		w.index, keys.sortedWrites = int32(index), append(keys.sortedWrites, w)
	}
	return nil
}

// parseMutation overwrites result.
func (p Planner) parseMutation(result *write, mutation *pb.Mutation) *pb.Error {
	key := mutation.GetKey()
	if err := CheckKey(key); err != nil {
		return err
	}
	if err := checkValue(key, mutation.Value); err != nil {
		return err
	}
	if kv.IsSystemKey(key) && !p.IsInternal && !kv.IsJobKey(key) {
		return newKeyError(pb.Error_PERMISSION_DENIED, key, "keys that start with %q are reserved", kv.SystemKeyPrefix)
	}
	if mutation.Range != nil {
		return newKeyError(pb.Error_INVALID_ARGUMENT, key, "the mutation kind is %v, but only DELETE_RANGE takes range", mutation.Kind)
	}
	if len(mutation.Value) > 0 && mutation.Kind != pb.Mutation_PUT || hasOperand(mutation) && mutation.Kind != pb.Mutation_ADD {
		return newKeyError(pb.Error_INVALID_ARGUMENT, key,
			"the mutation kind is %v, but only PUT takes value, and only ADD takes amount, minimum and maximum", mutation.Kind)
	}
	*result = write{}
	result.shard, result.keyHash, result.key = kv.ShardOfKey(key, p.ShardCount), xxhash.Sum64(key), key
	switch mutation.Kind {
	case pb.Mutation_PUT:
		result.kind, result.value = kv.Put, mutation.Value
	case pb.Mutation_DELETE:
		result.kind = kv.Delete
	case pb.Mutation_ADD:
		result.kind, result.operand = kv.Add, kv.UnboundedOperand(mutation.Amount)
		if mutation.Minimum != nil {
			result.operand.Minimum = *mutation.Minimum
		}
		if mutation.Maximum != nil {
			result.operand.Maximum = *mutation.Maximum
		}
		if result.operand.Minimum > result.operand.Maximum {
			return newKeyError(pb.Error_INVALID_ARGUMENT, key,
				"the ADD's minimum %d is above its maximum %d", result.operand.Minimum, result.operand.Maximum)
		}
		result.readsValue, result.hasBound = true, result.operand != kv.UnboundedOperand(mutation.Amount)
	default:
		return newKeyError(pb.Error_INVALID_ARGUMENT, key, "the mutation kind is %v, expected PUT, DELETE, ADD or DELETE_RANGE", mutation.Kind)
	}
	return nil
}

func hasOperand(mutation *pb.Mutation) bool {
	return mutation.Amount != 0 || mutation.Minimum != nil || mutation.Maximum != nil
}

// coalesceWrites replaces the writes to each key by one with the same effect as applying them in request order.
// It reorders and overwrites the slice, and modifies none of the writes.
func coalesceWrites(writes []*write) (coalescedWrites, *pb.Error) {
	if sortWrites(writes); areIndependent(writes) {
		return coalescedWrites{writes: writes}, nil
	}
	result := coalescedWrites{writes: writes[:0], steps: listSteps(writes)}
	for start, end := range findRuns(writes, hasSameKey) {
		combined := writes[start]
		if end-start > 1 {
			combined = new(*combined)
		}
		for _, next := range writes[start+1 : end] {
			if combined.isAdd() && combined.hasBound && !next.isAdd() {
				return coalescedWrites{}, newKeyError(pb.Error_INVALID_ARGUMENT, next.key, "an ADD with a minimum or maximum is followed by a PUT or DELETE of the same key")
			}
			if combined.absorb(next) != wire.Failure_FAILURE_NONE {
				// The leader either refuses a step, or gives this Put its value.
				combined.kind, combined.value, combined.hasBound = kv.Put, nil, combined.hasBound || next.hasBound
			}
		}
		result.writes = append(result.writes, combined)
	}
	return result, nil
}

// areIndependent reports whether the sorted writes have no key twice and at most one Add per shard, so that their order has no effect.
func areIndependent(writes []*write) bool {
	var lastAdd *write
	for index, w := range writes {
		if index > 0 && hasSameKey(writes[index-1], w) || w.isAdd() && lastAdd != nil && lastAdd.shard == w.shard {
			return false
		}
		if w.isAdd() {
			lastAdd = w
		}
	}
	return true
}

// sortWrites sorts by shard, key and request order.
func sortWrites(writes []*write) {
	slices.SortFunc(writes, func(a, b *write) int {
		if a.shard != b.shard {
			return int(a.shard) - int(b.shard)
		}
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return int(a.index - b.index)
	})
}

// findRuns iterates over the bounds of the longest runs of writes whose elements are in the same group.
func findRuns(writes []*write, isSameGroup func(a, b *write) bool) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, end := 0, 1; start < len(writes); start, end = end, end+1 {
			for end < len(writes) && isSameGroup(writes[start], writes[end]) {
				end++
			}
			if !yield(start, end) {
				return
			}
		}
	}
}

// absorb changes w to the effect of w followed by next. It fails if no single mutation has that effect.
func (w *write) absorb(next *write) (failure wire.Failure) {
	switch {
	case !next.isAdd():
		w.kind, w.value = next.kind, next.value
	case w.isAdd():
		w.operand, failure = combineOperands(w.operand, next.operand)
		w.hasBound = w.hasBound || next.hasBound
	default:
		failure = w.addToKnownValue(next.operand)
	}
	return failure
}

// addToKnownValue turns w, a Put or Delete, into a Put of the sum.
func (w *write) addToKnownValue(operand kv.Operand) wire.Failure {
	value, isInteger := int64(0), true
	if w.kind == kv.Put {
		value, isInteger = kv.ParseInteger(w.value)
	}
	sum, fits := kv.AddIntegers(value, operand.Amount)
	switch {
	case !isInteger:
		return wire.Failure_FAILURE_NOT_INTEGER
	case !fits:
		return wire.Failure_FAILURE_OVERFLOW
	case sum < operand.Minimum || sum > operand.Maximum:
		return wire.Failure_FAILURE_OUT_OF_BOUNDS
	}
	w.kind, w.value = kv.Put, kv.FormatInteger(sum)
	return wire.Failure_FAILURE_NONE
}

// combineOperands returns one operand that holds exactly when first and then second do. Its bounds
// also keep the result of first from overflowing, so that they protect it from concurrent Adds.
func combineOperands(first, second kv.Operand) (kv.Operand, wire.Failure) {
	amount, fits := kv.AddIntegers(first.Amount, second.Amount)
	lowest, highest, isPossible := shiftRange(first.Minimum, first.Maximum, second.Amount)
	if !fits || !isPossible {
		return kv.Operand{}, wire.Failure_FAILURE_OVERFLOW
	}
	combined := kv.Operand{Amount: amount, Minimum: max(lowest, second.Minimum), Maximum: min(highest, second.Maximum)}
	if combined.Minimum > combined.Maximum {
		return kv.Operand{}, wire.Failure_FAILURE_OUT_OF_BOUNDS
	}
	// A bound that every stored value satisfies is left out.
	lowest, highest, _ = shiftRange(math.MinInt64, math.MaxInt64, amount)
	if combined.Minimum <= lowest {
		combined.Minimum = math.MinInt64
	}
	if combined.Maximum >= highest {
		combined.Maximum = math.MaxInt64
	}
	return combined, wire.Failure_FAILURE_NONE
}

// shiftRange returns the range of the sums of amount and a value in [minimum, maximum], or false if all of them overflow.
func shiftRange(minimum, maximum, amount int64) (lowest, highest int64, isPossible bool) {
	lowest, lowestFits := kv.AddIntegers(minimum, amount)
	highest, highestFits := kv.AddIntegers(maximum, amount)
	if !lowestFits {
		lowest = math.MinInt64
	}
	if !highestFits {
		highest = math.MaxInt64
	}
	return lowest, highest, lowestFits || highestFits
}
