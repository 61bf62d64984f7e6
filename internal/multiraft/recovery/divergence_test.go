package recovery

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOnlyASoleVoterSkipsTermsAfterItsLearnerDeposesIt(t *testing.T) {
	const responseTerm, skippedCount = 100, 7
	machine := &Machine{random: func() uint64 { return skippedCount }}
	for _, test := range []struct {
		voters, learners []uint64
		expectedTerm     uint64
	}{
		{[]uint64{1}, []uint64{2}, responseTerm + skippedCount},
		{[]uint64{1}, nil, 0},
		{[]uint64{1, 3}, []uint64{2}, 0},
	} {
		view := &View{ID: 1, Applied: &wire.LogPosition{Voters: test.voters, Learners: test.learners}}
		if effects := machine.ReceiveHigherTerm(view, &wire.Raft{From: 2, Term: responseTerm}); effects.Term != test.expectedTerm {
			t.Errorf("with the voters %v and the learners %v the new term is %d, expected %d", test.voters, test.learners, effects.Term, test.expectedTerm)
		}
	}
}

// The replica obeys such a leader without a poll, and must still export its commits.
func TestReplicaThatARecoveredHistoryLacksMayHoldOtherHistory(t *testing.T) {
	for lastCommonIndex, expected := range map[uint64]bool{1: true, 2: false} {
		v := newDefaultView(t)
		m := NewMachine(&v, false, func() uint64 { return 1 })
		position := &wire.LogPosition{Term: 2 + orderedTermGap, Index: 9, TermEnds: []*wire.TermEnd{{Term: 2, Index: lastCommonIndex}}}
		if isAllowed, _ := m.MayDiscard(&v, 4, position); !isAllowed || m.MayHoldOtherHistory() != expected {
			t.Errorf("term 2 ends at index %d: MayDiscard = %t and MayHoldOtherHistory = %t, expected true and %t", lastCommonIndex, isAllowed, m.MayHoldOtherHistory(), expected)
		}
	}
}
