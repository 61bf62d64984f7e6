package control

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestResponderIssuesDistinctEpochsWithoutTheAgent(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	responder := s.getLeader().agent.GetEpochResponder()
	first, second := responder.Answer(&wire.EpochRequest{ExtraEpochCount: 4}), responder.Answer(&wire.EpochRequest{})
	if first.GetEpoch() == 0 || second.GetEpoch() != first.Epoch+5 {
		t.Fatalf("a request for 5 epochs got %d and the next one %d, expected a distance of 5", first.GetEpoch(), second.GetEpoch())
	}
	s.getLeader().env.Clock += timing.HistoryLeaseDuration
	if response := responder.Answer(&wire.EpochRequest{}); response != nil {
		t.Fatalf("after a pause of a history lease, the response is %v, expected none", response)
	}
}

func TestResponderIsSilentOnceAHigherTermIsLogged(t *testing.T) {
	follower := newSite(t, config.Primary, 3).nodes[1]
	responder := follower.agent.GetEpochResponder()
	term := responder.Answer(&wire.EpochRequest{}).Term
	for _, loggedTerm := range []uint64{term, term + 1} {
		responder.WatchLog(follower.log).Append(wal.Batch{Updates: []wal.Update{{Group: kv.ControlGroup, HardState: &wal.HardState{Term: loggedTerm}}}}, nil)
		if response := responder.Answer(&wire.EpochRequest{}); (response != nil) != (loggedTerm == term) {
			t.Fatalf("with term %d published and term %d logged, the response is %v", term, loggedTerm, response)
		}
	}
}

func TestResponderIsSilentWhileAStateIsApplied(t *testing.T) {
	agent := newSite(t, config.Primary, 3).getLeader().agent
	next := agent.state.CloneVT()
	next.Version++
	agent.lifecycle.group.Apply(0, wire.Marshal(&wire.ControlRecord{State: next}))
	if response := agent.GetEpochResponder().Answer(&wire.EpochRequest{}); response != nil {
		t.Fatalf("before the end of the batch that applies a state, the response is %v, expected none", response)
	}
}
