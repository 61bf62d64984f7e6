package checker

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// Porcupine takes exponential time, so it gets only small histories and a
	// timeout. Skipping one loses nothing that checkOrder covers.
	maxModelWriteCount = 64
	modelTimeout       = 100 * time.Millisecond
)

// modelStep is an operation on one group. A set of writes is a bit mask.
type modelStep struct {
	write uint64
	// The writes in observed must have happened before the step, and those in missed must not.
	observed, missed uint64
}

var setModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		applied, step := state.(uint64), input.(modelStep)
		return applied&step.observed == step.observed && applied&step.missed == 0, applied | step.write
	},
}

// modelKey selects the operations that Porcupine checks together.
type modelKey struct{ era, group int }

// checkLinearizability checks each group by itself with Porcupine, as a second
// opinion that shares no logic with the dependency graph.
func (a *analysis) checkLinearizability() {
	var keys []modelKey
	members := make(map[modelKey][]OperationID)
	for _, id := range a.listCommitted(func(id OperationID) bool { return !a.Operations[id].IsStandby }) {
		objects := slices.Clone(a.Operations[id].Writes)
		for _, read := range a.Operations[id].Reads {
			objects = append(objects, read.Object)
		}
		for _, object := range objects {
			key := modelKey{a.facts[id].era, object.Group}
			if len(members[key]) == 0 {
				keys = append(keys, key)
			}
			if !slices.Contains(members[key], id) {
				members[key] = append(members[key], id)
			}
		}
	}
	for _, key := range keys {
		if porcupine.CheckOperationsTimeout(setModel, a.projectOntoGroup(members[key], key.group), modelTimeout) == porcupine.Illegal {
			a.addViolation(StrictSerializability, "Porcupine finds no linearization of group %d, which has the operations %v", key.group, members[key])
		}
	}
}

// projectOntoGroup returns what the operations ids did to group, or nil if they wrote too often.
func (a *analysis) projectOntoGroup(ids []OperationID, group int) []porcupine.Operation {
	bits, writesOfObject := make(map[OperationID]uint64), make(map[Object]uint64)
	for _, id := range ids {
		if writes := a.Operations[id].Writes; len(writes) > 0 && writes[0].Group == group {
			if len(bits) == maxModelWriteCount {
				return nil
			}
			bit := uint64(1) << len(bits)
			bits[id] = bit
			for _, object := range writes {
				writesOfObject[object] |= bit
			}
		}
	}
	projected := make([]porcupine.Operation, len(ids))
	for index, id := range ids {
		operation, step := &a.Operations[id], modelStep{write: bits[id]}
		for _, read := range operation.Reads {
			var observed uint64
			for _, writer := range read.Writers {
				observed |= bits[writer] & writesOfObject[read.Object]
			}
			step.observed, step.missed = step.observed|observed, step.missed|writesOfObject[read.Object]&^observed
		}
		projected[index] = porcupine.Operation{Input: step, Call: int64(operation.Start), Return: int64(operation.End)}
		if operation.Outcome != Committed {
			projected[index].Return = math.MaxInt64
		}
	}
	return projected
}
