package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// initialLogIndex is that of the empty snapshot from which a group starts.
const initialLogIndex = 1

// committedLogs checks that no two quorums of one group commit different entries. The committed
// entries of a group form a tree, which may branch only where a fault has allowed that.
type committedLogs struct {
	entries map[entryPosition][]*committedEntry
	forks   allowedForks
	// changes has each change of members that a log has had.
	changes map[entryID]*raftpb.ConfChange
}

type siteGroup struct {
	site  string
	group kv.ShardID
}

type entryPosition struct {
	siteGroup
	index uint64
}

type entryID struct {
	entryPosition
	term uint64
}

type committedEntry struct {
	term, previousTerm uint64
	holders            []*diskLineage
	// replicaIDs has the replica in which each of holders has the entry.
	replicaIDs map[*diskLineage]uint64
	// previous is nil if no disk has shown the entry before this one.
	previous *committedEntry
	// isSuperseded means that the group has since committed another entry at the same index.
	isSuperseded bool
	// hasReturned means that a backup has shown the entry again after the loss of all its holders.
	hasReturned bool
	// voters has the replica IDs of the group as of the entry. It is empty if no disk has shown an earlier entry.
	voters []uint64
	// standbyDisks has an element for each voter, if a standby first committed the entry.
	standbyDisks []voterDisk
}

// isOfSupersededHistory reports whether e or an entry before it is superseded.
func (e *committedEntry) isOfSupersededHistory() bool {
	for e != nil && !e.isSuperseded {
		e = e.previous
	}
	return e != nil
}

// findBranch returns the indexes at which the histories of two different entries at index may have branched.
func findBranch(first, second *committedEntry, index uint64) indexRange {
	for ; first.previousTerm != second.previousTerm; index-- {
		if first, second = first.previous, second.previous; first == nil || second == nil {
			return indexRange{initialLogIndex, index - 1}
		}
	}
	return indexRange{index, index}
}

// diskLineage identifies a disk across crashes, until it is replaced or reverted.
type diskLineage struct {
	node kv.NodeID
	log  *memlog.Log
	// checkedLogs has the log of each replica at the last sync.
	checkedLogs map[groupReplica]wal.GroupState
}

type groupReplica struct {
	group     kv.ShardID
	replicaID uint64
}

func newCommittedLogs() committedLogs {
	return committedLogs{entries: map[entryPosition][]*committedEntry{}, forks: newAllowedForks(), changes: map[entryID]*raftpb.ConfChange{}}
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
	// An old disk shows what its group had committed, which all other disks may have lost since.
	isFirstSync := m.disk.lineage == nil || !s.isIntact(m.disk.lineage)
	if d := m.disk; isFirstSync {
		d.lineage = &diskLineage{node: m.settings.ID, log: d.Log, checkedLogs: map[groupReplica]wal.GroupState{}}
	}
	for _, state := range m.disk.GetGroups() {
		replica, lineage := groupReplica{state.Group, state.ReplicaID}, m.disk.lineage
		previous, last := lineage.checkedLogs[replica], min(state.HardState.Commit, state.LastIndex)
		// One sync can commit entries and release them. They are in the previous log, if that has the last of them.
		released := state.FirstIndex - 1
		hasReleased := released <= previous.LastIndex && findTerm(previous, released) == findTerm(state, released)
		for index := min(previous.HardState.Commit, previous.LastIndex) + 1; index <= last; index++ {
			if index > released || released == initialLogIndex {
				s.checkCommittedEntry(m, state, index, isFirstSync)
			} else if hasReleased && index >= previous.FirstIndex {
				s.checkCommittedEntry(m, previous, index, isFirstSync)
			}
		}
		state.Terms = slices.Clone(state.Terms)
		lineage.checkedLogs[replica] = state
	}
}

func findTerm(state wal.GroupState, index uint64) (term uint64) {
	for _, run := range state.Terms {
		if run.Index <= index {
			term = run.Term
		}
	}
	return term
}

func (c *committedLogs) findEntry(position entryPosition, term uint64) *committedEntry {
	for _, entry := range c.entries[position] {
		if entry.term == term {
			return entry
		}
	}
	return nil
}

// mayHaveSoleStandbyVoter reports whether key is a standby's group whose placement allows a single voter.
func (s *simulation) mayHaveSoleStandbyVoter(key siteGroup) bool {
	state := s.monitor.siteStates[key.site]
	if !state.GetMode().GetRole().IsStandby() {
		return false
	}
	group := state.Control
	if key.group != kv.ControlGroup {
		group = state.Shards[key.group]
	}
	return slices.ContainsFunc(group.ListPossibleVoters(), func(voters []uint32) bool { return len(voters) == 1 })
}

// checkCommittedEntry allows a new branch at index only at an allowed fork, or once every disk that had the other one as committed is lost.
func (s *simulation) checkCommittedEntry(m *machine, state wal.GroupState, index uint64, isFirstSync bool) {
	c, position, term := &s.committed, entryPosition{siteGroup{m.settings.Site, state.Group}, index}, findTerm(state, index)
	entry := c.findEntry(position, term)
	if entry == nil {
		entry = &committedEntry{term: term, previousTerm: findTerm(state, index-1), replicaIDs: map[*diskLineage]uint64{}}
		entry.previous = c.findEntry(entryPosition{position.siteGroup, index - 1}, entry.previousTerm)
		entry.voters = s.listVoters(position, entry)
		entry.standbyDisks = s.listStandbyDisks(position, entry)
		for _, other := range c.entries[position] {
			other.isSuperseded = true
		}
		c.entries[position] = append(c.entries[position], entry)
	}
	// A standby's restored sole voter continues from its own disk, whatever the backups of other replicas still have.
	if isFirstSync && len(entry.holders) > 0 && !slices.ContainsFunc(entry.holders, s.isIntact) && s.mayHaveSoleStandbyVoter(position.siteGroup) {
		return
	}
	// A backup of a lost history can return before the group's log has grown to its length.
	if isFirstSync && !slices.ContainsFunc(entry.holders, s.isIntact) && (len(c.entries[position]) > 1 || entry.isOfSupersededHistory()) {
		entry.hasReturned = entry.hasReturned || len(entry.holders) > 0
		return
	}
	for _, other := range c.entries[position] {
		// A standby's restored majority can continue the history of a backup. The other replicas have only copies, and are rebuilt.
		if other != entry && s.hasStandbyLostQuorum(position.site, other) {
			other.holders = slices.DeleteFunc(other.holders, func(holder *diskLineage) bool {
				current, _ := s.machines[holder.node-1].disk.GetGroup(state.Group)
				isRebuilt := s.isIntact(holder) && current.ReplicaID != other.replicaIDs[holder]
				return entry.hasReturned || isRebuilt
			})
		}
		intact := slices.IndexFunc(other.holders, s.isIntact)
		if other == entry || intact < 0 {
			continue
		}
		// A holder that has caught up by snapshot holds no entry at a lower branch, so every index needs this check.
		if !c.forks.overlaps(position.siteGroup, findBranch(entry, other, index)) {
			s.fail("two quorums", "node %d has committed entry %d of group %d in term %d, and node %d in term %d",
				m.settings.ID, index, state.Group, term, other.holders[intact].node, other.term)
		}
		if other.previousTerm == entry.previousTerm {
			s.counts["entry at an allowed fork of a log"]++
			s.faults.historyLoss.observeLogFork(position)
		}
	}
	entry.holders, entry.replicaIDs[m.disk.lineage] = append(entry.holders, m.disk.lineage), state.ReplicaID
}
