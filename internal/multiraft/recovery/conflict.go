package recovery

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// logConflict decides who is rebuilt when voters have committed entries that the leader of one term lacks.
//
// A replica from before the rollback of a majority can have the higher term, and then wins an
// election, or still leads after a pause. Rebuilding that majority would lose its commits, so the
// leader yields instead. No timeout decides this: a silent voter counts against the leader.
type logConflict struct {
	term, nonce uint64
	// divergentVoters have such entries.
	divergentVoters []uint64
	// clearedVoters have reported an entry of term since the conflict began, or no longer exist.
	clearedVoters []uint64
}

// resolveConflict handles the proof that voter has diverged, and reports whether it may be rebuilt.
func (m *Machine) resolveConflict(v *View, voter uint64, effects *Effects) bool {
	c := &m.conflict
	if c.term != v.Term || !slices.ContainsFunc(c.divergentVoters, v.isVoter) {
		*c = logConflict{term: v.Term, nonce: m.random()}
	}
	if m.addDivergentVoter(v, voter, effects); m.hasDiverged {
		return false
	}
	undecided := c.listUndecidedVoters(v)
	if !v.isMajority(slices.Concat(c.divergentVoters, undecided)) {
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
	if v.isMajority(c.divergentVoters) {
		m.yieldToMajority(effects)
	}
}

func (m *Machine) recordConflictReport(v *View, from kv.NodeID, report *wire.LogReport, effects *Effects) {
	c := &m.conflict
	if c.term != v.Term || report.Nonce != c.nonce {
		return
	}
	for _, voter := range c.listUndecidedVoters(v) {
		switch {
		case kv.NodeOfReplica(voter) != from:
		case report.From != voter || report.LastTerm == v.Term:
			c.clearedVoters = append(c.clearedVoters, voter)
		case v.isDivergentFrom(report):
			m.addDivergentVoter(v, voter, effects)
		}
	}
}

// listUndecidedVoters omits the dead voters that an operator has given up.
func (c *logConflict) listUndecidedVoters(v *View) []uint64 {
	return slices.DeleteFunc(slices.Clone(v.Applied.Voters), func(voter uint64) bool {
		node := uint32(kv.NodeOfReplica(voter))
		isLost := v.IsOnDeadNode(voter) && (slices.Contains(v.LeavingNodes, node) || slices.Contains(v.LostNodes, node))
		return voter == v.ID || isLost || slices.Contains(c.divergentVoters, voter) || slices.Contains(c.clearedVoters, voter)
	})
}

func (m *Machine) yieldToMajority(effects *Effects) {
	effects.YieldsToMajority, m.hasDiverged = !m.hasDiverged, true
}
