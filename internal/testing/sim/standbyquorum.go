package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// voterDisk is the disk of a voter when a log first showed an entry as committed.
type voterDisk struct {
	// lineage is nil if the disk had not synced yet. It then counts as intact.
	lineage *diskLineage
	// isLost means that the disk had already replaced the one with which the voter could acknowledge the entry.
	isLost bool
}

// listVoters applies entry to the voters of the previous one.
func (s *simulation) listVoters(position entryPosition, entry *committedEntry) (voters []uint64) {
	switch state := s.monitor.siteStates[position.site]; {
	case entry.previous != nil && len(entry.previous.voters) > 0:
		voters = entry.previous.voters
	case position.index > initialLogIndex+1:
		return nil
	case position.index == initialLogIndex:
		// An empty replica has re-formed the group.
	case position.group == kv.ControlGroup:
		voters = listInitialReplicaIDs(state.GetControl().GetNodes())
	case int(position.group) < len(state.GetShards()):
		voters = listInitialReplicaIDs(state.Shards[position.group].Nodes)
	}
	change := s.committed.changes[entryID{position, entry.term}]
	if change == nil {
		return voters
	}
	voters = slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return voter == change.GetNodeId() })
	if change.GetType() == raftpb.ConfChangeAddNode {
		voters = append(voters, change.GetNodeId())
	}
	return voters
}

func listInitialReplicaIDs(nodes []uint32) (ids []uint64) {
	for _, node := range nodes {
		ids = append(ids, kv.NewReplicaID(kv.NodeID(node), 1))
	}
	return ids
}

// listStandbyDisks returns the disks of the voters of entry, or nil unless their site is the standby.
func (s *simulation) listStandbyDisks(position entryPosition, entry *committedEntry) (disks []voterDisk) {
	if !s.monitor.siteStates[position.site].GetMode().GetRole().IsStandby() {
		return nil
	}
	var replacedIndexes []int
	copyCount := 0
	for index, voter := range entry.voters {
		m := s.findMachineByID(kv.NodeOfReplica(voter))
		state, _ := m.disk.GetGroup(position.group)
		disks = append(disks, voterDisk{isLost: m.hasLostDisk && state.ReplicaID != voter})
		if lineage := m.disk.lineage; lineage != nil && s.isIntact(lineage) {
			disks[index].lineage = lineage
		}
		if position.index <= state.LastIndex && (position.index < state.FirstIndex || findTerm(state, position.index) == entry.term) {
			copyCount++
		} else if m.hasLostDisk {
			replacedIndexes = append(replacedIndexes, index)
		}
	}
	// A log stores its commit index late, possibly after the loss of a disk of the entry's majority.
	if copyCount <= len(disks)/2 {
		for _, index := range replacedIndexes {
			disks[index].isLost = true
		}
	}
	return disks
}

// hasStandbyLostQuorum reports whether site is still the standby that has committed entry, and no majority of its voters' disks is intact.
func (s *simulation) hasStandbyLostQuorum(site string, entry *committedEntry) bool {
	intactCount := 0
	for _, disk := range entry.standbyDisks {
		if !disk.isLost && (disk.lineage == nil || s.isIntact(disk.lineage)) {
			intactCount++
		}
	}
	return len(entry.standbyDisks) > 0 && intactCount <= len(entry.standbyDisks)/2 && s.monitor.siteStates[site].GetMode().GetRole().IsStandby()
}
