package sim

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// groupFormation is a group that founder has re-formed in term, as its only voter.
type groupFormation struct {
	founder *machine
	term    uint64
	// hasGrown means that some log has an entry that adds a second voter.
	hasGrown bool
}

// findFormation returns the formation to which an entry of key with term belongs, or nil.
func (f *allowedForks) findFormation(key siteGroup, term uint64) (latest *groupFormation) {
	for _, formation := range f.formations[key] {
		if formation.term <= term && (latest == nil || formation.term > latest.term) {
			latest = formation
		}
	}
	return latest
}

// observeVoters takes each update of the log of m. isRecovery means that the update re-forms its group.
func (s *simulation) observeVoters(m *machine, update wal.Update, isRecovery bool) {
	forks, key := &s.committed.forks, siteGroup{m.settings.Site, update.Group}
	for _, entry := range update.Entries {
		change := &raftpb.ConfChange{}
		if raftpb.EntryType(entry.Type) != raftpb.EntryConfChange || proto.Unmarshal(entry.Data, change) != nil {
			continue
		}
		s.committed.changes[entryID{entryPosition{key, entry.Index}, entry.Term}] = change
		if change.GetType() != raftpb.ConfChangeAddNode {
			continue
		}
		switch formation := forks.findFormation(key, entry.Term); {
		case formation != nil && formation.term == entry.Term:
			// A learner receives the founder's own addition. Nobody leads in that term.
		case isRecovery:
			forks.formations[key] = append(forks.formations[key], &groupFormation{founder: m, term: entry.Term})
		case formation != nil:
			formation.hasGrown = true
		}
	}
}

// allowForksOfRestoredSoleVoter follows the restore of the disk of m. The sole voter of a standby's group is its whole
// quorum, and continues below its learners. The checks of the confirmed cut and of the arbiters' consent still apply.
func (s *simulation) allowForksOfRestoredSoleVoter(m *machine) {
	forks, site := &s.committed.forks, m.settings.Site
	if !s.monitor.siteStates[site].GetMode().GetRole().IsStandby() {
		return
	}
	for _, state := range m.disk.GetGroups() {
		formation := forks.findFormation(siteGroup{site, state.Group}, findTerm(state, state.LastIndex))
		if formation != nil && formation.founder == m && !formation.hasGrown {
			forks.addTail(site, state)
		}
	}
}
