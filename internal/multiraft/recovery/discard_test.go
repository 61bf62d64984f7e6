package recovery

import (
	"errors"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// Replica 1 has committed index 3, and replica 3 follows another history. The answer of replica 2 decides.
func TestReplicaKeepsEntryThatAVoterIsWriting(t *testing.T) {
	for last, expected := range map[EntryID]bool{{2, 3}: false, {2, 4}: false, {2, 2}: true, {3, 3}: true} {
		v, voter := newDefaultView(t), newDefaultView(t)
		v.CommitIndex = 3
		voter.ID, voter.Log, voter.LastDurableIndex, voter.Last = v.Applied.Voters[1], termLog{1, 2}, 2, last
		m := NewMachine(&v, false, func() uint64 { return 1 })
		position := &wire.LogPosition{Term: 3, Index: 9, TermEnds: []*wire.TermEnd{{Term: 2, Index: 2}}}
		m.MayDiscard(&v, 4, position)
		report := new(Machine).BuildLogReport(&voter, v.newLogQuery(m.discard.nonce))
		report.Nonce = m.discard.nonce
		m.recordDiscardReport(&v, 2, report, &Effects{})
		m.recordDiscardReport(&v, 3, &wire.LogReport{From: v.Applied.Voters[2], Nonce: m.discard.nonce}, &Effects{})
		if isAllowed, _ := m.MayDiscard(&v, 4, position); isAllowed != expected {
			t.Errorf("the voter's last entry is %v: MayDiscard = %t, expected %t", last, isAllowed, expected)
		}
	}
}

// The leader's log has the replica's last committed entry, but its term ends begin later. The third voter is silent. See journal/startup-limits.md.
func TestReplicaBehindAllTermEndsAcceptsSnapshot(t *testing.T) {
	v := newDefaultView(t)
	position := v.Applied.CloneVT()
	for term := range uint64(maxTermEndCount + 1) {
		AdvancePosition(position, EntryID{3 + term, 3 + term})
	}
	leader := newDefaultView(t)
	leader.ID, leader.Applied, leader.Log = v.Applied.Voters[1], position, termLog{}
	m := NewMachine(&v, false, func() uint64 { return 1 })
	m.MayDiscard(&v, 2, position)
	report := new(Machine).BuildLogReport(&leader, v.newLogQuery(m.discard.nonce))
	report.Nonce = m.discard.nonce
	m.recordDiscardReport(&v, 2, report, &Effects{})
	var failure error
	if isAllowed, _ := m.MayDiscard(&v, 2, position); !isAllowed {
		failure = errors.New("the replica waits for the silent voter")
	}
	knownissue.RequireFailure(t, "^the replica waits", failure)
}
