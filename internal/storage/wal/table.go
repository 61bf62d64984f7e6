package wal

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Table is the durable state of a log apart from the entries themselves. It is
// exported for implementations of Log and is not safe for concurrent use.
type Table struct {
	position uint64
	groups   map[kv.ShardID]*GroupState
	metadata map[string][]byte
}

// NewTable returns the state of an empty log.
func NewTable() *Table {
	return &Table{groups: map[kv.ShardID]*GroupState{}, metadata: map[string][]byte{}}
}

// Clone returns an independent copy of t.
func (t *Table) Clone() *Table {
	clone := &Table{position: t.position, groups: map[kv.ShardID]*GroupState{}, metadata: maps.Clone(t.metadata)}
	for _, state := range t.GetGroups() {
		clone.groups[state.Group] = &state
	}
	return clone
}

// Apply records that batch, which a Queue has accepted, is durable.
func (t *Table) Apply(batch Batch) {
	if batch.isEmpty() {
		return
	}
	t.position++
	for i := range batch.Updates {
		t.applyUpdate(&batch.Updates[i])
	}
	for _, item := range batch.Metadata {
		if item.Value == nil {
			delete(t.metadata, item.Key)
		} else {
			// The copy keeps a small value from retaining a large read buffer.
			t.metadata[item.Key] = slices.Clone(item.Value)
		}
	}
}

func (t *Table) applyUpdate(update *Update) {
	if update.Delete {
		delete(t.groups, update.Group)
	}
	state := t.groups[update.Group]
	if reset := update.Reset; reset != nil {
		if state == nil || state.ReplicaID != reset.ReplicaID {
			state = &GroupState{Group: update.Group, ReplicaID: reset.ReplicaID}
			t.groups[update.Group] = state
		}
		state.FirstIndex, state.LastIndex = reset.Index+1, reset.Index
		state.Terms = []TermStart{{Index: reset.Index, Term: reset.Term}}
	}
	if len(update.Entries) > 0 {
		state.Terms = state.Terms[:countTermsBelow(state.Terms, update.Entries[0].Index)]
		for i := range update.Entries {
			entry := &update.Entries[i]
			if state.Terms[len(state.Terms)-1].Term != entry.Term {
				state.Terms = append(state.Terms, TermStart{Index: entry.Index, Term: entry.Term})
			}
			state.LastIndex = entry.Index
		}
	}
	if update.HardState != nil {
		state.HardState = *update.HardState
	}
}

// countTermsBelow returns the number of runs that start below index.
func countTermsBelow(terms []TermStart, index uint64) int {
	return sort.Search(len(terms), func(i int) bool { return terms[i].Index >= index })
}

// Compact forgets the entries of an existing group up to index, inclusive.
func (t *Table) Compact(group kv.ShardID, index uint64) {
	state := t.groups[group]
	index = min(index, state.LastIndex)
	if index < state.FirstIndex {
		return
	}
	state.FirstIndex = index + 1
	state.Terms = state.Terms[countTermsBelow(state.Terms, state.FirstIndex)-1:]
	state.Terms[0].Index = index
}

// ClampRead checks the bounds of Log.ReadEntries and returns the last index to read.
func (t *Table) ClampRead(group kv.ShardID, first, last uint64) (uint64, error) {
	state := t.groups[group]
	switch {
	case state == nil:
		return 0, ErrUnavailable
	case first < state.FirstIndex:
		return 0, ErrCompacted
	case first > state.LastIndex:
		return 0, ErrUnavailable
	case last < first:
		return 0, fmt.Errorf("wal: last index %d is below first index %d", last, first)
	}
	return min(last, state.LastIndex), nil
}

// GetGroup implements Log.GetGroup.
func (t *Table) GetGroup(group kv.ShardID) (GroupState, bool) {
	state := t.groups[group]
	if state == nil {
		return GroupState{}, false
	}
	clone := *state
	clone.Terms = slices.Clone(state.Terms)
	return clone, true
}

// GetGroups implements Log.GetGroups.
func (t *Table) GetGroups() []GroupState {
	states := make([]GroupState, 0, len(t.groups))
	for group := range t.groups {
		state, _ := t.GetGroup(group)
		states = append(states, state)
	}
	slices.SortFunc(states, func(a, b GroupState) int { return cmp.Compare(a.Group, b.Group) })
	return states
}

// GetMetadata implements Log.GetMetadata.
func (t *Table) GetMetadata(key string) []byte { return t.metadata[key] }

// GetPosition returns the value of Stats.Position.
func (t *Table) GetPosition() uint64 { return t.position }
