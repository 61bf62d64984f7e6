package multiraft

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// SetFormation sets recovery.View.Formation and PossibleHosts.
func (s *replicaState) SetFormation(formation *wire.Formation, possibleHosts []uint32) {
	s.formation, s.possibleHosts = formation, possibleHosts
}

// LacksFormation reports whether the replica's log, applied or not, has no entry of the recorded formation's term.
func (s *replicaState) LacksFormation() bool {
	return recovery.LacksFormation(s.applied, s.formation) &&
		!slices.ContainsFunc(s.log.terms, func(start wal.TermStart) bool { return start.Term == s.formation.Term })
}

// IsPendingFounder reports whether the recorded formation awaits RecoverQuorum of this replica.
func (s *replicaState) IsPendingFounder() bool {
	return s.formation.GetFounder() == s.id && s.LacksFormation()
}

// MaybeMarkSuperseded makes HasDiverged true for a voter of another formation than the recorded one.
// A replica without a vote can lead nothing, and may be catching up with the recorded formation.
func (s *replicaState) MaybeMarkSuperseded() {
	if s.LacksFormation() && !s.IsPendingFounder() && s.members.isVoter(s.id) {
		s.MarkSuperseded()
	}
}

// MarkSuperseded makes HasDiverged true, because the site has re-formed the group without this replica.
func (s *replicaState) MarkSuperseded() {
	if !s.HasDiverged() {
		s.env.Logger().Warn("the site has re-formed the group without this replica", "group", s.group, "formation_term", s.formation.GetTerm())
		s.recovery.MarkSuperseded()
	}
}

// HasEveryCommittedEntry reports whether a re-formation from this replica loses nothing. See recovery.Machine.HasEveryCommittedEntry.
func (s *replicaState) HasEveryCommittedEntry() bool {
	return s.recovery.HasEveryCommittedEntry(new(s.getView()))
}
