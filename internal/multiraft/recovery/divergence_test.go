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
