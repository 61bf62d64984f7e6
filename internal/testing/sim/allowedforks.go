package sim

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// allowedForks has the log indexes at which a second quorum may commit another entry. Each range is
// the uncommitted tail of a log that continues without the knowledge of its group, and the index after it.
type allowedForks struct {
	ranges map[siteGroup][]indexRange
	// orderedMachines have received an operator's order to recover their groups, and grantedTerms are those for a standby's groups.
	orderedMachines map[*machine]bool
	grantedTerms    map[siteGroup][]uint64
	// formations has the re-formations of each group.
	formations map[siteGroup][]*groupFormation
	// areAllNodesReachable means that the other replicas must notice a rollback.
	areAllNodesReachable bool
}

type indexRange struct{ first, last uint64 }

func newAllowedForks() allowedForks {
	return allowedForks{
		ranges: map[siteGroup][]indexRange{}, orderedMachines: map[*machine]bool{}, grantedTerms: map[siteGroup][]uint64{},
		formations: map[siteGroup][]*groupFormation{},
	}
}

func (f *allowedForks) overlaps(key siteGroup, indexes indexRange) bool {
	return slices.ContainsFunc(f.ranges[key], func(r indexRange) bool { return r.first <= indexes.last && indexes.first <= r.last })
}

func (f *allowedForks) addTail(site string, state wal.GroupState) {
	key := siteGroup{site, state.Group}
	f.ranges[key] = append(f.ranges[key], indexRange{min(state.HardState.Commit, state.LastIndex) + 1, state.LastIndex + 1})
}

func (f *allowedForks) recordGrantedTerm(site string, group kv.ShardID, term uint64) {
	if key := (siteGroup{site, group}); !slices.Contains(f.grantedTerms[key], term) {
		f.grantedTerms[key] = append(f.grantedTerms[key], term)
	}
}

// allowForksAfterRevert is the failure model's revert that no observer notices. It must precede the start on backups.
// Those can elect one of themselves, or an intact replica that lacks what they had acknowledged.
func (s *simulation) allowForksAfterRevert(backups ...*disk) {
	site, disks := backups[0].machine.settings.Site, slices.Clone(backups)
	for _, m := range s.listMachines(site) {
		disks = append(disks, m.disk)
	}
	for _, d := range disks {
		for _, state := range d.GetGroups() {
			s.committed.forks.addTail(site, state)
		}
	}
}

// observeAppend must precede the append of update to d.
func (s *simulation) observeAppend(d *disk, update wal.Update) {
	isRecovery := s.isRecoveryAppend(d, update)
	if isRecovery {
		state, _ := d.GetGroup(update.Group)
		s.committed.forks.addTail(d.machine.settings.Site, state)
	}
	s.observeVoters(d.machine, update, isRecovery)
}

// isRecoveryAppend relies on the fact that a recovered group's survivor commits the first entry of a new term as it writes it.
func (s *simulation) isRecoveryAppend(d *disk, update wal.Update) bool {
	forks, hardState := &s.committed.forks, update.HardState
	if hardState == nil || len(update.Entries) == 0 || hardState.Commit != update.Entries[len(update.Entries)-1].Index {
		return false
	}
	isGranted := slices.ContainsFunc(forks.grantedTerms[siteGroup{d.machine.settings.Site, update.Group}], func(term uint64) bool { return term <= hardState.Term })
	state, hasReplica := d.GetGroup(update.Group)
	return hasReplica && (isGranted || forks.orderedMachines[d.machine]) && hardState.Term > state.HardState.Term && update.Entries[0].Term == hardState.Term
}
