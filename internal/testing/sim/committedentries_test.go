package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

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
	// Machines 0 to 2 are the voters, and 3 is a learner. Machine 1 keeps its disk, which has the conflicting entry.
	for name, test := range map[string]struct {
		commitRole, replayRole                  wire.Role
		lostIndexes                             []int
		hasReturned, isHolderDeleted, isAllowed bool
	}{
		"restored majority":                    {standby, standby, []int{0, 2}, true, false, true},
		"restored minority":                    {standby, standby, []int{0}, true, false, false},
		"restored minority and learner":        {standby, standby, []int{0, 3}, true, false, false},
		"history without backup":               {standby, standby, []int{0, 2}, false, false, false},
		"commit of a primary":                  {primary, standby, []int{0, 2}, true, false, false},
		"replay on a primary":                  {standby, primary, []int{0, 2}, true, false, false},
		"deleted holder of a lost majority":    {standby, standby, []int{0, 2}, false, true, true},
		"deleted holder of an intact majority": {standby, standby, []int{0}, false, true, false},
		"deleted holder on a primary":          {primary, primary, []int{0, 2}, false, true, false},
	} {
		err := checkScript(Options{standbyShapes: []siteShape{{4, 3}}}, func(s *simulation, _ *process) {
			// No actor uses this group.
			group, machines := kv.ShardID(s.scenario.deployment.ShardCount), s.listMachines(west)
			placement, mode := &wire.Placement{}, &wire.Mode{Role: test.commitRole}
			for _, m := range machines[:3] {
				placement.Nodes = append(placement.Nodes, uint32(m.settings.ID))
			}
			s.monitor.siteStates[west] = &wire.SiteState{Mode: mode, Shards: slices.Repeat([]*wire.Placement{placement}, int(group)+1), Control: placement}
			deleteReplica := func(m *machine) {
				m.disk.appendDurably(wal.Batch{Updates: []wal.Update{{Group: group, Delete: true}}})
			}
			s.commitTerms(machines[0], group, 2, 2)
			backup := machines[0].disk.clone()
			deleteReplica(machines[0])
			machines[0].disk.lineage = nil
			for _, index := range []int{0, 2, 3} {
				s.commitTerms(machines[index], group, 2)
			}
			s.commitTerms(machines[1], group, 2, 3)
			for _, index := range test.lostIndexes {
				machines[index].disk.lineage = nil
			}
			if mode.Role = test.replayRole; test.hasReturned {
				machines[0].disk = backup
				s.checkCommittedEntries(machines[0])
			}
			if test.isHolderDeleted {
				deleteReplica(machines[1])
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

func TestOnlyRestoredSoleVoterMayForkBelowLearners(t *testing.T) {
	t.Parallel()
	// No actor uses this group.
	const group, formationTerm = 100, 5
	newChange := func(kind raftpb.ConfChangeType, term uint64) wal.Update {
		data, err := proto.Marshal(&raftpb.ConfChange{Type: &kind})
		require.NoError(t, err)
		entry := wal.Entry{Term: term, Type: uint8(raftpb.EntryConfChange), Data: data}
		return wal.Update{Group: group, Entries: []wal.Entry{entry}}
	}
	for name, test := range map[string]struct {
		site          string
		change        raftpb.ConfChangeType
		restoredIndex int
		backupTerm    uint64
		isAllowed     bool
	}{
		"sole voter":                  {west, raftpb.ConfChangeAddLearnerNode, 0, formationTerm, true},
		"voter of a grown group":      {west, raftpb.ConfChangeAddNode, 0, formationTerm, false},
		"learner":                     {west, raftpb.ConfChangeAddLearnerNode, 1, formationTerm, false},
		"backup before the formation": {west, raftpb.ConfChangeAddLearnerNode, 0, formationTerm - 1, false},
		"sole voter of a primary":     {east, raftpb.ConfChangeAddLearnerNode, 0, formationTerm, false},
	} {
		err := checkScriptAlone(Options{standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, _ *process) {
			machines := s.listMachines(test.site)
			s.observeVoters(machines[0], newChange(raftpb.ConfChangeAddNode, formationTerm), true)
			s.observeVoters(machines[0], newChange(test.change, formationTerm+1), false)
			restored := machines[test.restoredIndex]
			s.commitTerms(restored, group, test.backupTerm)
			s.allowForksOfRestoredSoleVoter(restored)
			s.commitTerms(machines[2], group, test.backupTerm, formationTerm+1)
			s.commitTerms(restored, group, test.backupTerm, formationTerm+2)
		})
		if test.isAllowed {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "two quorums", name)
		}
	}
}
