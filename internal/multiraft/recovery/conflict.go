package recovery

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// logConflict decides who is rebuilt when voters have committed entries that the leader of one term lacks.
//
// A replica from before the rollback of a majority can have the higher term, and then wins an
// election, or still leads after a pause. Rebuilding that majority would lose its commits, so the
// leader yields instead. No timeout decides this: a silent voter counts against the leader.
type logConflict struct {
	term, nonce uint64
	// voters is the membership at the start of the conflict. A rebuild changes it.
	voters []uint64
	// divergentTerm is that of the first such entry, and divergentVoters have any.
	divergentTerm   uint64
	divergentVoters []uint64
	// clearedVoters have reported an entry of term since the conflict began, or no longer exist.
	clearedVoters []uint64
}

// resolveConflict handles the proof that replicaID has diverged in divergentTerm, and reports whether it may be rebuilt.
func (m *Machine) resolveConflict(v *View, replicaID, divergentTerm uint64, effects *Effects) bool {
	// A disk from before a voter was created has another replica ID, and represents that voter in its report.
	if !slices.ContainsFunc(v.Applied.Voters, func(voter uint64) bool { return kv.NodeOfReplica(voter) == kv.NodeOfReplica(replicaID) }) {
		return true
	}
	c := &m.conflict
	voters := v.Applied.Voters
	if len(voters) == 2 {
		// The third voter is being replaced.
		voters = slices.Concat(voters, v.Applied.Learners)
	}
	if c.term != v.Term || !slices.Equal(c.voters, voters) {
		*c = logConflict{term: v.Term, nonce: m.random(), voters: voters, divergentTerm: divergentTerm}
	}
	if v.isVoter(replicaID) {
		m.addDivergentVoter(v, replicaID, effects)
	}
	if m.hasDiverged {
		return false
	}
	undecided := c.listUndecidedVoters(v)
	if !c.isMajority(len(c.divergentVoters) + len(undecided)) {
		return true
	}
	for _, other := range undecided {
		effects.addMessage(v.newLogQuery(c.nonce), kv.NodeOfReplica(other))
	}
	return false
}

func (m *Machine) addDivergentVoter(v *View, voter uint64, effects *Effects) {
	c := &m.conflict
	if !slices.Contains(c.divergentVoters, voter) {
		c.divergentVoters = append(c.divergentVoters, voter)
	}
	if c.isMajority(len(c.divergentVoters)) {
		m.yieldToMajority(effects)
	}
}

func (m *Machine) recordConflictReport(v *View, from kv.NodeID, report *wire.LogReport, effects *Effects) {
	c := &m.conflict
	if c.term != v.Term || report.Nonce != c.nonce {
		return
	}
	precedesRecovery := report.Applied.GetTerm()+orderedTermGap <= v.Term
	// A replica that has just started has not applied its log yet.
	hasDivergentTail := report.LastTerm >= c.divergentTerm && excludesEntry(v.Applied, EntryID{report.LastTerm, report.LastIndex})
	for _, voter := range c.listUndecidedVoters(v) {
		switch {
		case kv.NodeOfReplica(voter) != from:
		case (v.isDivergentFrom(report) || report.From != voter && hasDivergentTail) && (v.isVoter(report.From) || !report.IsSuspect && !precedesRecovery):
			m.addDivergentVoter(v, voter, effects)
		case report.From != voter || report.LastTerm == v.Term:
			c.clearedVoters = append(c.clearedVoters, voter)
		}
	}
}

func (c *logConflict) isMajority(voterCount int) bool { return voterCount > len(c.voters)/2 }

// listUndecidedVoters omits the dead voters that an operator has given up.
func (c *logConflict) listUndecidedVoters(v *View) []uint64 {
	return slices.DeleteFunc(slices.Clone(c.voters), func(voter uint64) bool {
		return voter == v.ID || v.isGivenUp(voter) || slices.Contains(c.divergentVoters, voter) || slices.Contains(c.clearedVoters, voter)
	})
}

func (m *Machine) yieldToMajority(effects *Effects) {
	effects.YieldsToMajority, m.hasDiverged = !m.hasDiverged, true
}
