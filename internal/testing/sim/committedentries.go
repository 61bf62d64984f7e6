package sim

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// committedLogs checks that no two quorums of one group commit different entries.
type committedLogs struct {
	// entries is indexed by log index. An entry that no disk has shown has no holders.
	entries map[siteGroup][]committedEntry
	// exemptSites have re-formed a group, or have had a revert that the failure model excludes.
	exemptSites map[string]bool
}

type siteGroup struct {
	site  string
	group kv.ShardID
}

type committedEntry struct {
	term    uint64
	holders []*diskLineage
	// isAbandoned means that all holders were lost when the group committed another entry at a lower index.
	isAbandoned bool
}

// diskLineage identifies a disk across crashes, until it is replaced or reverted.
type diskLineage struct {
	node kv.NodeID
	log  *memlog.Log
	// checkedIndexes has the last checked commit index of each replica.
	checkedIndexes map[groupReplica]uint64
}

type groupReplica struct {
	group     kv.ShardID
	replicaID uint64
}

func newCommittedLogs() committedLogs {
	return committedLogs{entries: map[siteGroup][]committedEntry{}, exemptSites: map[string]bool{}}
}

func (s *simulation) isIntact(lineage *diskLineage) bool {
	d := s.machines[lineage.node-1].disk
	return d.lineage == lineage && d.Log == lineage.log
}

// passLineage makes next, which the crash of d has left, the same disk.
func (d *disk) passLineage(next *disk) *disk {
	if d.lineage != nil && d.Log == d.lineage.log {
		next.lineage, d.lineage.log = d.lineage, next.Log
	}
	return next
}

// checkCommittedEntries follows a sync of the log of m.
func (s *simulation) checkCommittedEntries(m *machine) {
	if s.committed.exemptSites[m.settings.Site] {
		return
	}
	// An old disk shows what its group had committed, which all other disks may have lost since.
	isFirstSync := m.disk.lineage == nil || !s.isIntact(m.disk.lineage)
	if d := m.disk; isFirstSync {
		d.lineage = &diskLineage{node: m.settings.ID, log: d.Log, checkedIndexes: map[groupReplica]uint64{}}
	}
	for _, state := range m.disk.GetGroups() {
		replica := groupReplica{state.Group, state.ReplicaID}
		last := min(state.HardState.Commit, state.LastIndex)
		for index := max(m.disk.lineage.checkedIndexes[replica]+1, state.FirstIndex); index <= last; index++ {
			s.checkCommittedEntry(m, state, index, isFirstSync)
		}
		m.disk.lineage.checkedIndexes[replica] = max(m.disk.lineage.checkedIndexes[replica], last)
	}
}

// checkCommittedEntry allows another entry at index only once every disk that had the first one as committed is lost.
func (s *simulation) checkCommittedEntry(m *machine, state wal.GroupState, index uint64, isFirstSync bool) {
	key, term := siteGroup{m.settings.Site, state.Group}, uint64(0)
	for _, run := range state.Terms {
		if run.Index <= index {
			term = run.Term
		}
	}
	entries := s.committed.entries[key]
	if missingCount := int(index) + 1 - len(entries); missingCount > 0 {
		entries = append(entries, make([]committedEntry, missingCount)...)
		s.committed.entries[key] = entries
	}
	entry := &entries[index]
	// A backup of an abandoned history can return before the group's log has grown to its length.
	if isOfLostHistory := entry.isAbandoned || entry.term != term && len(entry.holders) > 0; isFirstSync && isOfLostHistory {
		return
	}
	if entry.term != term {
		if intact := slices.IndexFunc(entry.holders, s.isIntact); intact >= 0 {
			s.fail("two quorums", "node %d has committed entry %d of group %d in term %d, and node %d in term %d",
				m.settings.ID, index, state.Group, term, entry.holders[intact].node, entry.term)
		}
		if len(entry.holders) > 0 && !entry.isAbandoned {
			for later := index + 1; later < uint64(len(entries)); later++ {
				holders := entries[later].holders
				entries[later].isAbandoned = len(holders) > 0 && !slices.ContainsFunc(holders, s.isIntact)
			}
		}
		*entry = committedEntry{term: term}
	}
	entry.holders = append(entry.holders, m.disk.lineage)
}
