package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// commitTerms gives m a log of group whose committed entries have terms.
func (s *simulation) commitTerms(m *machine, group kv.ShardID, terms ...uint64) {
	s.commitTermsAfterSnapshot(m, group, initialLogIndex, 1, terms...)
}

func (s *simulation) commitTermsAfterSnapshot(m *machine, group kv.ShardID, snapshotIndex, snapshotTerm uint64, terms ...uint64) {
	update := wal.Update{Group: group, Reset: &wal.Reset{ReplicaID: uint64(len(terms)), Index: snapshotIndex, Term: snapshotTerm}}
	for offset, term := range terms {
		update.Entries = append(update.Entries, wal.Entry{Index: snapshotIndex + 1 + uint64(offset), Term: term})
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

func TestConflictAfterSnapshotNeedsAllowedForkAtItsBranch(t *testing.T) {
	t.Parallel()
	const group = 100
	// The histories branch at index 3, and two intact disks have different entries at index 5.
	for name, test := range map[string]struct {
		allowedForks             []indexRange
		isBranchKnown, isAllowed bool
	}{
		"no fork":                      {nil, false, false},
		"fork above an unknown branch": {[]indexRange{{5, 6}}, false, false},
		"fork below the snapshot":      {[]indexRange{{3, 3}}, false, true},
		"no fork at a lost branch":     {nil, true, false},
		"fork below a lost branch":     {[]indexRange{{2, 2}}, true, false},
		"fork at a lost branch":        {[]indexRange{{3, 3}}, true, true},
	} {
		err := checkScript(Options{}, func(s *simulation, _ *process) {
			s.committed.forks.ranges[siteGroup{east, group}] = test.allowedForks
			if lost := s.machines[0]; test.isBranchKnown {
				s.commitTerms(lost, group, 2, 2, 2, 2)
				lost.disk.lineage = nil
			}
			s.commitTermsAfterSnapshot(s.machines[1], group, 4, 2, 2)
			s.commitTerms(s.machines[2], group, 2, 3, 3, 3)
			panic(endOfScript)
		})
		if test.isAllowed {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "two quorums", name)
		}
	}
}

func TestOnlySoleStandbyVoterMayContinueBelowBackup(t *testing.T) {
	t.Parallel()
	for _, voters := range [][]uint32{{1}, {1, 2, 3}} {
		err := checkScript(Options{standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, _ *process) {
			// No actor uses this group.
			group, machines := kv.ShardID(s.scenario.deployment.ShardCount), s.listMachines(west)
			s.monitor.siteStates[west] = &wire.SiteState{
				Mode:    &wire.Mode{Role: wire.Role_ROLE_STANDBY},
				Shards:  slices.Repeat([]*wire.Placement{{Nodes: voters}}, int(group)+1),
				Control: &wire.Placement{Nodes: voters},
			}
			s.commitTerms(machines[0], group, 2, 2)
			// The disk returns as a backup.
			machines[0].disk.lineage = nil
			s.checkCommittedEntries(machines[0])
			s.commitTerms(machines[1], group, 2, 3)
			panic(endOfScript)
		})
		if len(voters) == 1 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "two quorums")
		}
	}
}

func TestOnlyRestoredStandbyMajorityMayContinueReturnedHistory(t *testing.T) {
	t.Parallel()
	const standby, primary = wire.Role_ROLE_STANDBY, wire.Role_ROLE_PRIMARY
	for name, test := range map[string]struct {
		commitRole, replayRole                 wire.Role
		hasReturned, isMajorityLost, isAllowed bool
	}{
		"restored majority":      {standby, standby, true, true, true},
		"restored minority":      {standby, standby, true, false, false},
		"history without backup": {standby, standby, false, true, false},
		"commit of a primary":    {primary, standby, true, true, false},
		"replay on a primary":    {standby, primary, true, true, false},
	} {
		err := checkScript(Options{standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, _ *process) {
			// No actor uses this group.
			group, machines := kv.ShardID(s.scenario.deployment.ShardCount), s.listMachines(west)
			placement, mode := &wire.Placement{Nodes: []uint32{1, 2, 3}}, &wire.Mode{Role: test.commitRole}
			s.monitor.siteStates[west] = &wire.SiteState{Mode: mode, Shards: slices.Repeat([]*wire.Placement{placement}, int(group)+1), Control: placement}
			s.commitTerms(machines[0], group, 2, 2)
			machines[0].disk.lineage = nil
			s.commitTerms(machines[2], group, 2)
			s.commitTerms(machines[1], group, 2, 3)
			if mode.Role = test.replayRole; test.hasReturned {
				s.checkCommittedEntries(machines[0])
			}
			if test.isMajorityLost {
				machines[2].disk.lineage = nil
			}
			s.commitTerms(machines[2], group, 2, 2)
			panic(endOfScript)
		})
		if test.isAllowed {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "two quorums", name)
		}
	}
}
