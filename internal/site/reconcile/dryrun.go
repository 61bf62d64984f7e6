package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// previewEntries is settleEntries for a dry run.
func (p *settlePass) previewEntries(ctx context.Context, entries []*pb.LostTransaction) error {
	isOmitted := func(entry *pb.LostTransaction) bool { return !p.isSelected(entry) }
	selected := slices.DeleteFunc(slices.Clone(entries), isOmitted)
	marks, err := p.log.fetchReadMarks(ctx, p.request, selected...)
	if err != nil {
		return err
	}
	states, err := p.log.readKeyStates(ctx, selected...)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if isOmitted(entry) {
			// An earlier request of the same dry run has left the entry pending, and the caller knows its result.
			if p.request.CheckedUpTo == "" {
				p.recordState(entry, entry.State)
			}
			continue
		}
		result, state := &p.results[p.resultIndexes[entry.Id]], entry.State
		if p.admitEntry(entry) && p.isApplying() {
			p.previewedValues.updateStates(entry, states)
			if *result = p.log.checkApply(entry, states, marks, p.request); *result == nil {
				*result = p.previewedValues.applyEntry(entry, states)
			}
		}
		if *result == nil {
			state = p.request.State
		}
		p.recordState(entry, state)
		states = states[len(entry.Mutations):]
	}
	return nil
}

// PreviewedRows maps the hash of each key that a dry run has written to its state.
type PreviewedRows map[uint64]*pb.PreviewedRow

// Add replaces the states of the keys of rows.
func (values PreviewedRows) Add(rows []*pb.PreviewedRow) {
	for _, row := range rows {
		values[row.GetKeyHash()] = row
	}
}

// Select returns the states of the keys that entries write.
func (values PreviewedRows) Select(entries []*pb.LostTransaction) []*pb.PreviewedRow {
	selected := PreviewedRows{}
	for _, entry := range entries {
		for _, mutation := range entry.Mutations {
			if row := values[xxhash.Sum64(mutation.Key)]; row != nil {
				selected[row.KeyHash] = row
			}
		}
	}
	return slices.Collect(maps.Values(selected))
}

// updateStates adds the previewed writes to states, which starts with one element per mutation of entry.
func (values PreviewedRows) updateStates(entry *pb.LostTransaction, states []keyState) {
	for index, mutation := range entry.Mutations {
		if row := values[xxhash.Sum64(mutation.Key)]; row != nil {
			states[index].exists, states[index].addend = row.Exists, row.Integer
		}
	}
}

// applyEntry records the writes of entry, unless one of its Adds fails. states is the result of updateStates.
func (values PreviewedRows) applyEntry(entry *pb.LostTransaction, states []keyState) error {
	written := make([]*pb.PreviewedRow, len(entry.Mutations))
	for index, mutation := range entry.Mutations {
		row := &pb.PreviewedRow{KeyHash: xxhash.Sum64(mutation.Key), Exists: mutation.Kind != pb.Mutation_DELETE}
		if written[index] = row; !isAdd(mutation) {
			row.Integer = parseAddend(mutation.Value, row.Exists)
			continue
		}
		value := states[index].addend
		if value == nil {
			return fmt.Errorf("the value of key %q is not an integer", mutation.Key)
		}
		sum, isValid := kv.AddIntegers(*value, mutation.Amount)
		if !isValid || sum < *cmp.Or(mutation.Minimum, &sum) || sum > *cmp.Or(mutation.Maximum, &sum) {
			return fmt.Errorf("an add to key %q would leave its bounds", mutation.Key)
		}
		row.Integer = &sum
	}
	values.Add(written)
	return nil
}

// parseAddend returns the value of a row as an Add sees it, or nil if the Add fails.
func parseAddend(value []byte, isPresent bool) *int64 {
	if !isPresent {
		return new(int64)
	}
	if integer, isInteger := kv.ParseInteger(value); isInteger {
		return &integer
	}
	return nil
}
