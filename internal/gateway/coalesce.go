package gateway

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// write is a validated mutation, or the combined effect of several on one key.
type write struct {
	shard kv.ShardID
	// index is the position in the request.
	index      int32
	kind       kv.MutationKind
	key, value []byte
	operand    kv.Operand
}

func (p planner) parseMutation(mutation *pb.Mutation) (write, *pb.Error) {
	key := mutation.GetKey()
	if err := cmp.Or(checkKey(key), checkValue(key, mutation.GetValue())); err != nil {
		return write{}, err
	}
	if kv.IsSystemKey(key) && !p.isInternal && !kv.IsJobKey(key) {
		return write{}, newKeyError(pb.Error_PERMISSION_DENIED, key, "keys that start with %q are reserved", kv.SystemKeyPrefix)
	}
	hasOperand := mutation.Amount != 0 || mutation.Minimum != nil || mutation.Maximum != nil
	if len(mutation.Value) > 0 && mutation.Kind != pb.Mutation_PUT || hasOperand && mutation.Kind != pb.Mutation_ADD {
		return write{}, newKeyError(pb.Error_INVALID_ARGUMENT, key,
			"the mutation kind is %v, but only PUT takes value, and only ADD takes amount, minimum and maximum", mutation.Kind)
	}
	result := write{shard: kv.ShardOfKey(key, p.shardCount), key: key}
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
			return write{}, newKeyError(pb.Error_INVALID_ARGUMENT, key,
				"the ADD's minimum %d is above its maximum %d", result.operand.Minimum, result.operand.Maximum)
		}
	default:
		return write{}, newKeyError(pb.Error_INVALID_ARGUMENT, key, "the mutation kind is %v, expected PUT, DELETE or ADD", mutation.Kind)
	}
	return result, nil
}

// coalesceWrites sorts writes by shard and key, and replaces the writes to each
// key by one with the same effect as applying them in request order.
func coalesceWrites(writes []write) ([]write, *pb.Error) {
	slices.SortFunc(writes, func(a, b write) int {
		if a.shard != b.shard {
			return cmp.Compare(a.shard, b.shard)
		}
		return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.index, b.index))
	})
	coalesced := writes[:0]
	for _, next := range writes {
		if len(coalesced) == 0 || !bytes.Equal(coalesced[len(coalesced)-1].key, next.key) {
			coalesced = append(coalesced, next)
		} else if err := coalesced[len(coalesced)-1].absorb(next); err != nil {
			return nil, err
		}
	}
	return coalesced, nil
}

// absorb changes w to the effect of w followed by next.
func (w *write) absorb(next write) *pb.Error {
	failure := wire.Failure_FAILURE_NONE
	switch {
	case next.kind != kv.Add:
		if w.kind == kv.Add && w.operand != kv.UnboundedOperand(w.operand.Amount) {
			return newKeyError(pb.Error_INVALID_ARGUMENT, w.key, "an ADD with a minimum or maximum is followed by a PUT or DELETE of the same key")
		}
		*w = next
	case w.kind == kv.Add:
		w.operand, failure = combineOperands(w.operand, next.operand)
	default:
		failure = w.addToKnownValue(next.operand)
	}
	if failure != wire.Failure_FAILURE_NONE {
		return convertFailure(failure, w.key)
	}
	return nil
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

// combineOperands returns one operand that holds exactly when first and then
// second do. The bounds of first apply to the final result, shifted by second's amount.
func combineOperands(first, second kv.Operand) (kv.Operand, wire.Failure) {
	combined := second
	var fits bool
	if combined.Amount, fits = kv.AddIntegers(first.Amount, second.Amount); !fits {
		return combined, wire.Failure_FAILURE_OVERFLOW
	}
	if first.Minimum != math.MinInt64 {
		if shifted, fits := kv.AddIntegers(first.Minimum, second.Amount); fits {
			combined.Minimum = max(combined.Minimum, shifted)
		} else if second.Amount > 0 {
			return combined, wire.Failure_FAILURE_OVERFLOW
		}
	}
	if first.Maximum != math.MaxInt64 {
		if shifted, fits := kv.AddIntegers(first.Maximum, second.Amount); fits {
			combined.Maximum = min(combined.Maximum, shifted)
		} else if second.Amount < 0 {
			return combined, wire.Failure_FAILURE_OVERFLOW
		}
	}
	if combined.Minimum > combined.Maximum {
		return combined, wire.Failure_FAILURE_OUT_OF_BOUNDS
	}
	return combined, wire.Failure_FAILURE_NONE
}
