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
	states, err := p.log.readKeyStates(ctx, slices.DeleteFunc(slices.Clone(entries), isOmitted)...)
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
			*result = cmp.Or(checkKeys(entry, states, p.request), p.log.checkReads(entry, p.request))
			if *result == nil && p.request.CheckedUpTo == "" {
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

// previewedValues maps the hash of each key that a dry run has written to its value, or to nil if that is no integer.
type previewedValues map[uint64]*int64

// applyEntry records the writes of entry, unless one of its Adds fails. states starts with one element per mutation.
func (values previewedValues) applyEntry(entry *pb.LostTransaction, states []keyState) error {
	written := previewedValues{}
	for index, mutation := range entry.Mutations {
		keyHash := xxhash.Sum64(mutation.Key)
		if !isAdd(mutation) {
			written[keyHash] = parseAddend(mutation.Value, mutation.Kind == pb.Mutation_PUT)
			continue
		}
		value, isWritten := values[keyHash]
		if !isWritten {
			value = states[index].addend
		}
		if value == nil {
			return fmt.Errorf("the value of key %q is not an integer", mutation.Key)
		}
		sum, isValid := kv.AddIntegers(*value, mutation.Amount)
		if !isValid || sum < *cmp.Or(mutation.Minimum, &sum) || sum > *cmp.Or(mutation.Maximum, &sum) {
			return fmt.Errorf("an add to key %q would leave its bounds", mutation.Key)
		}
		written[keyHash] = &sum
	}
	maps.Copy(values, written)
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
