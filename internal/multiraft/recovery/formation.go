package recovery

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// LacksFormation reports whether the log up to position has no entry of the term of formation, which may be nil.
// It is false if the term ends of position all follow that term.
func LacksFormation(position *wire.LogPosition, formation *wire.Formation) bool {
	term := formation.GetTerm()
	if term == 0 || position.Term <= term {
		return position.Term < term
	}
	for _, end := range slices.Backward(position.TermEnds) {
		if end.Term <= term {
			return end.Term < term
		}
	}
	return false
}

// MarkSuperseded makes HasDiverged true, because the site's state records another formation of the group.
func (m *Machine) MarkSuperseded() { m.hasDiverged = true }

// isFromSupersededLeader reports whether the replica belongs to the recorded formation, and the leader at position does not.
// Such a leader can have the higher term, until its node has the state.
func (v *View) isFromSupersededLeader(position *wire.LogPosition) bool {
	return LacksFormation(position, v.Formation) && !LacksFormation(v.Applied, v.Formation)
}

// isRuledOutAsHost reports whether the site's state expects no replica on node.
func (v *View) isRuledOutAsHost(node kv.NodeID) bool {
	return v.PossibleHosts != nil && !slices.Contains(v.PossibleHosts, uint32(node))
}

// isLeftover reports whether the sender of report remains from a cancelled move, and so is no survivor.
func (v *View) isLeftover(report *wire.LogReport) bool {
	return v.isRuledOutAsHost(kv.NodeOfReplica(report.From)) && !slices.Contains(report.Applied.GetVoters(), report.From)
}
