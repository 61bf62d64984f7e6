package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// stepRow is the state of a key after some of a transaction's steps (wire.Prepare.Steps).
type stepRow struct {
	value  int64
	result storage.Result
	// stepCount is zero if the row has not been read yet.
	stepCount uint32
	// isSum means that the last step was an Add.
	isSum bool
}

// stepRows is nil for a request without steps, in which no key is repeated.
type stepRows map[string]stepRow

// listSteps returns the mutations that evaluate applies in order. They lack the read marks, whose Adds cannot fail.
func listSteps(t *transaction) kv.Mutations {
	if len(t.request.Steps) > 0 {
		return t.request.Steps
	}
	return t.request.Mutations
}

// applyStep advances row, the state of step's key, and stores it. An Add must have been checked.
func (rows stepRows) applyStep(step kv.Mutation, row stepRow) {
	if rows == nil {
		return
	}
	row.stepCount, row.isSum = row.stepCount+1, step.Kind == kv.Add
	switch step.Kind {
	case kv.Add:
		row.value += step.Operand().Amount
	case kv.Delete:
		row.value, row.result = 0, storage.Absent
	case kv.Put:
		value, isInteger := kv.ParseInteger(step.Payload)
		if row.value, row.result = value, storage.Found; !isInteger {
			row.result = storage.NotInteger
		}
	}
	rows[string(step.Key)] = row
}

// fillSums returns mutations, in which each Put whose key's last step was an Add has the result as its value.
func (rows stepRows) fillSums(mutations kv.Mutations) kv.Mutations {
	if rows == nil {
		return mutations
	}
	filled := make(kv.Mutations, 0, len(mutations))
	for mutation := range mutations.All() {
		if row := rows[string(mutation.Key)]; mutation.Kind == kv.Put && row.isSum {
			mutation.Payload = kv.FormatInteger(row.value)
		}
		filled = filled.Append(mutation)
	}
	return filled
}
