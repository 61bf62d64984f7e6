package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// commitTerms gives m a log of group whose committed entries have terms.
func (s *simulation) commitTerms(m *machine, group kv.ShardID, terms ...uint64) {
	update := wal.Update{Group: group, Reset: &wal.Reset{ReplicaID: uint64(len(terms)), Index: initialLogIndex, Term: 1}}
	for offset, term := range terms {
		update.Entries = append(update.Entries, wal.Entry{Index: initialLogIndex + 1 + uint64(offset), Term: term})
		update.HardState = &wal.HardState{Term: term, Commit: update.Entries[offset].Index}
	}
	s.checkCommittedEntries(m)
	m.disk.appendDurably(wal.Batch{Updates: []wal.Update{update}})
	s.checkCommittedEntries(m)
}

func TestRollbackAllowsOnlyForksAtItsTails(t *testing.T) {
	t.Parallel()
	// No actor uses these groups.
	const rolledBackGroup, otherGroup = 100, 101
	for name, test := range map[string]struct {
		group         kv.ShardID
		first, second []uint64
		isAllowed     bool
	}{
		"at the tail":      {rolledBackGroup, []uint64{2, 2, 2}, []uint64{2, 3, 3}, true},
		"below the tail":   {rolledBackGroup, []uint64{2, 2}, []uint64{3, 3}, false},
		"above the tail":   {rolledBackGroup, []uint64{2, 3, 3}, []uint64{2, 3, 4}, false},
		"in another group": {otherGroup, []uint64{2, 2}, []uint64{2, 3}, false},
	} {
		err := checkScript(Options{}, func(s *simulation, _ *process) {
			s.commitTerms(s.machines[0], rolledBackGroup, 2)
			s.allowForksAfterRevert(s.machines[0].disk.clone())
			s.commitTerms(s.machines[1], test.group, test.first...)
			s.commitTerms(s.machines[2], test.group, test.second...)
			panic(endOfScript)
		})
		if test.isAllowed {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "two quorums", name)
		}
	}
}
