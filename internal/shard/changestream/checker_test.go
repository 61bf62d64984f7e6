package changestream

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

type fakeLeadership struct{ confirmedRound uint64 }

func (*fakeLeadership) ConfirmLeadership() uint64 { return 1 }
func (l *fakeLeadership) ConfirmedRound() uint64  { return l.confirmedRound }

func newHistory(id, end uint64) *wire.History {
	return &wire.History{Incarnations: []*wire.Incarnation{{Id: id}}, End: end}
}

func TestHistoryCheckerVerdicts(t *testing.T) {
	// The timeline began at 20, and the leader at 50.
	history := &wire.History{Incarnations: []*wire.Incarnation{{Id: 1, Start: 10}, {Id: 2, Start: 50}}, End: 100}
	for name, test := range map[string]struct {
		ack      *wire.StreamAck
		primary  Primary
		expected wire.HistoryCheck
	}{
		"empty":                  {&wire.StreamAck{History: &wire.History{}}, Primary{}, wire.HistoryCheck_HISTORY_PROVEN},
		"behind":                 {&wire.StreamAck{History: newHistory(1, 50)}, Primary{}, wire.HistoryCheck_HISTORY_PROVEN},
		"beyond its incarnation": {&wire.StreamAck{History: newHistory(1, 51)}, Primary{}, wire.HistoryCheck_HISTORY_LOST},
		"ahead":                  {&wire.StreamAck{History: newHistory(2, 101)}, Primary{}, wire.HistoryCheck_HISTORY_LOST},
		"other below the fork":   {&wire.StreamAck{History: newHistory(3, 20)}, Primary{}, wire.HistoryCheck_HISTORY_DIVERGED},
		"older than the chain":   {&wire.StreamAck{History: newHistory(3, 10)}, Primary{}, wire.HistoryCheck_HISTORY_DIVERGED},
		"never shipped":          {&wire.StreamAck{Received: 51}, Primary{IsShippingHeld: true}, wire.HistoryCheck_HISTORY_LOST},
	} {
		test.primary.History, test.primary.ForkTimestamp = history, 20
		if actual := NewHistoryChecker(&fakeLeadership{1}, 50).CheckAck(test.ack, test.primary); actual != test.expected {
			t.Errorf("%s: the verdict is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestDeposedLeaderReportsNoLoss(t *testing.T) {
	leadership := &fakeLeadership{}
	checker := NewHistoryChecker(leadership, 0)
	if verdict := checker.CheckAck(&wire.StreamAck{History: newHistory(2, 20)}, Primary{History: newHistory(1, 10)}); verdict != wire.HistoryCheck_HISTORY_PENDING {
		t.Fatalf("the verdict before the confirmation is %v", verdict)
	}
	if leadership.confirmedRound = 1; checker.GetVerdict() != wire.HistoryCheck_HISTORY_LOST {
		t.Fatalf("the verdict after the confirmation is %v", checker.GetVerdict())
	}
}

func TestReceiverRejectsOverlappingBatchOfOtherHistory(t *testing.T) {
	receiver := NewReceiver(actortest.NewEnv(1), &fakeLeadership{1}, 0, testTimeline, 10, newHistory(1, 10))
	receiver.acceptedDigest = emptyDigest
	for expectedCount, id := range []uint64{2, 1} {
		batch := &wire.ChangeBatch{Timeline: testTimeline, After: 5, UpTo: 20, History: newHistory(id, 20), FencingToken: receiver.token.current}
		batch.AfterDigest, batch.UpToDigest = emptyDigest, emptyDigest
		if accepted := receiver.Accept(primaryNode, batch); len(accepted) != expectedCount {
			t.Fatalf("%d batches of incarnation %d were accepted, expected %d", len(accepted), id, expectedCount)
		}
	}
}
