package shard

import (
	"bytes"
	"slices"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// validator checks requests against a shard's rows and its leader's locks. It changes neither.
type validator struct {
	store *storage.Store
	locks *locks.Table[*transaction]
	// at is the timestamp of the rows that conditions and Adds see. A vote uses kv.MaxTimestamp.
	at kv.Timestamp
}

// validateReads checks that nothing t read has a version above its start timestamp. For a key, it ignores those above v.at.
func (v *validator) validateReads(t *transaction) (failure wire.Failure, key []byte) {
	store, start := v.store, kv.Timestamp(t.request.StartTimestamp)
	if len(t.request.ReadKeys)+len(t.claim.ReadRanges) > 0 && start < store.CheckpointTimestamp() {
		return wire.Failure_FAILURE_EXPIRED, nil
	}
	for _, key := range t.request.ReadKeys {
		if store.HasChangedBetween(key, start, v.at) {
			return wire.Failure_FAILURE_CONFLICT, key
		}
	}
	if key, found := store.FindChangedKey(t.claim.ReadRanges, start); found && !t.changesCatalog() {
		return wire.Failure_FAILURE_CONFLICT, key
	}
	return wire.Failure_FAILURE_NONE, nil
}

// evaluation is the result of checking a transaction's conditions and Adds. The
// zero value means that they hold. missingKeys takes precedence over the rest.
type evaluation struct {
	missingKeys [][]byte
	// blocker is an undecided Add that the result depends on.
	blocker *transaction
	failure wire.Failure
	key     []byte
	// keyOccurrence is wire.Vote.KeyOccurrence.
	keyOccurrence uint32
	// rows has the results of the request's steps, if they all hold.
	rows stepRows
	// derived has the mutations that the derivation step adds to a yes vote.
	derived kv.Mutations
}

// evaluate checks t against the committed rows at v.at. No other transaction may hold a conflicting lock on them.
func (v *validator) evaluate(t *transaction, loaded *storage.Load) evaluation {
	var missingKeys [][]byte
	for index, condition := range t.request.Conditions {
		value, version, result := v.store.Get(condition.Key, v.at, loaded)
		holds := isSatisfied(condition, result == storage.Found, value, version)
		if result == storage.NeedsLoad {
			row, isSkipped := v.store.FindSkippedRow(condition.Key, loaded)
			// The load is shared, so it may have skipped the value under another request's limit.
			if !isSkipped || condition.Kind == plimsollv1.Condition_VALUE_EQUALS && row.ValueBytes == len(condition.Value) {
				missingKeys = append(missingKeys, condition.Key)
				continue
			}
			holds = condition.Kind != plimsollv1.Condition_VALUE_EQUALS && isSatisfied(condition, true, nil, row.Version)
		}
		if !holds {
			failed := evaluation{missingKeys: missingKeys, failure: wire.Failure_FAILURE_CONDITION, key: condition.Key}
			for _, earlier := range t.request.Conditions[:index] {
				if bytes.Equal(earlier.Key, condition.Key) {
					failed.keyOccurrence++
				}
			}
			return failed
		}
	}
	return v.evaluateAdds(t, loaded, missingKeys)
}

// evaluateAdds checks the Adds of t in request order. missingKeys has those of the conditions.
func (v *validator) evaluateAdds(t *transaction, loaded *storage.Load, missingKeys [][]byte) evaluation {
	var rows stepRows
	if len(t.request.Steps) > 0 {
		rows = stepRows{}
	}
	for step := range listSteps(t).All() {
		row := rows[string(step.Key)]
		if step.Kind == kv.Add && row.stepCount == 0 {
			if row = v.readInteger(step.Key, loaded); row.result == storage.NeedsLoad {
				missingKeys = append(missingKeys, step.Key)
			}
		}
		if step.Kind == kv.Add && row.result != storage.NeedsLoad {
			if failure, blocker := v.checkAdd(step, row); failure != wire.Failure_FAILURE_NONE {
				return evaluation{missingKeys: missingKeys, blocker: blocker, failure: failure, key: step.Key, keyOccurrence: row.stepCount}
			}
		}
		rows.applyStep(step, row)
	}
	return evaluation{missingKeys: missingKeys, rows: rows}
}

func (v *validator) readInteger(key []byte, loaded *storage.Load) stepRow {
	value, result := v.store.GetInteger(key, v.at, loaded)
	if result == storage.NeedsLoad {
		if _, isSkipped := v.store.FindSkippedRow(key, loaded); isSkipped {
			result = storage.NotInteger
		}
	}
	return stepRow{value: value, result: result}
}

// checkAdd returns the failure of add on row, and the undecided Add that it depends on, if any.
func (v *validator) checkAdd(add kv.Mutation, row stepRow) (wire.Failure, *transaction) {
	if row.result == storage.NotInteger {
		return wire.Failure_FAILURE_NOT_INTEGER, nil
	}
	switch verdict, blocker := v.locks.CheckAdd(add.Key, row.value, add.Operand()); verdict {
	case locks.AddSafe:
		return wire.Failure_FAILURE_NONE, nil
	case locks.AddOverflows:
		return wire.Failure_FAILURE_OVERFLOW, nil
	default:
		return wire.Failure_FAILURE_OUT_OF_BOUNDS, blocker
	}
}

func isSatisfied(condition *plimsollv1.Condition, exists bool, value []byte, version kv.Timestamp) bool {
	switch condition.Kind {
	case plimsollv1.Condition_ABSENT:
		return !exists
	case plimsollv1.Condition_PRESENT:
		return exists
	case plimsollv1.Condition_VALUE_EQUALS:
		return exists && bytes.Equal(value, condition.Value)
	case plimsollv1.Condition_VERSION_EQUALS:
		return uint64(version) == condition.Version
	default:
		return false
	}
}

// newValueLimits returns, for a load of keyCount keys, the length above which a key's value is no integer and equals that
// of no condition. Loading such values would let one small request take gigabytes. Small ones are worth caching in any case.
func newValueLimits(t *transaction, keyCount int) func(key []byte) int {
	const minSmallValueBytes, maxSmallValueBytes, totalSmallValueBytes = 64, 2 << 10, 4 << 20
	smallValueBytes := min(max(totalSmallValueBytes/keyCount, minSmallValueBytes), maxSmallValueBytes)
	comparedBytes, largeOldValueBytes := map[string]int{}, t.largeOldValueBytes
	for _, condition := range t.request.Conditions {
		if len(condition.Value) > smallValueBytes {
			comparedBytes[string(condition.Key)] = max(comparedBytes[string(condition.Key)], len(condition.Value))
		}
	}
	return func(key []byte) int {
		return max(smallValueBytes, comparedBytes[string(key)], largeOldValueBytes[string(key)])
	}
}

// listEvaluatedKeys returns the keys whose rows evaluate reads.
func listEvaluatedKeys(t *transaction) [][]byte {
	keys := slices.Clone(t.request.CheckedKeys)
	for _, condition := range t.request.Conditions {
		keys = append(keys, condition.Key)
	}
	for mutation := range kv.Mutations(t.request.Mutations).All() {
		if mutation.Kind == kv.Add {
			keys = append(keys, mutation.Key)
		}
	}
	return keys
}

// isUnchanged reports whether request would return the latest values, and no write to them is under way.
func (v *validator) isUnchanged(request *wire.Read) bool {
	store, timestamp := v.store, kv.Timestamp(request.Timestamp)
	return timestamp >= store.CheckpointTimestamp() && !slices.ContainsFunc(request.Keys, func(key []byte) bool {
		writer, found := v.locks.FindWriter(key, kv.MaxTimestamp)
		return found && (writer.commitTimestamp == 0 || writer.commitTimestamp > timestamp) || store.HasChangedSince(key, timestamp)
	})
}

func (v *validator) hasUndecidedWriter(key []byte) bool {
	writer, found := v.locks.FindWriter(key, kv.MaxTimestamp)
	return found && writer.commitTimestamp == 0
}
