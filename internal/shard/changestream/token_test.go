package changestream

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestReceiverRejectsTheTokenThatItHasReplaced(t *testing.T) {
	const replacement = 5
	receiver := NewReceiver(actortest.NewEnv(1), &fakeLeadership{1}, 0, testTimeline, 10, newHistory(1, 10))
	receiver.acceptedDigest = emptyDigest
	outdated := receiver.token.announced
	for index, step := range []struct {
		batch         *wire.ChangeBatch
		expectedCount int
	}{
		{&wire.ChangeBatch{After: 20, UpTo: 30, FencingToken: outdated}, 0},
		{&wire.ChangeBatch{After: 10, UpTo: 20, FencingToken: outdated, NextFencingToken: replacement}, 1},
		{&wire.ChangeBatch{After: 20, UpTo: 30, FencingToken: outdated}, 0},
		{&wire.ChangeBatch{After: 20, UpTo: 30, FencingToken: outdated, NextFencingToken: replacement + 2}, 0},
		{&wire.ChangeBatch{After: 20, UpTo: 30, FencingToken: outdated, NextFencingToken: replacement}, 1},
		{&wire.ChangeBatch{After: 30, UpTo: 40, FencingToken: replacement}, 1},
	} {
		step.batch.Timeline, step.batch.AfterDigest, step.batch.UpToDigest = testTimeline, emptyDigest, emptyDigest
		step.batch.History = newHistory(1, step.batch.UpTo)
		if accepted := receiver.Accept(primaryNode, step.batch); len(accepted) != step.expectedCount {
			t.Fatalf("step %d: %d batches were accepted, expected %d", index, len(accepted), step.expectedCount)
		}
	}
}

func TestTokenIsAnnouncedByAConfirmedLeaderWithAllEarlierBatches(t *testing.T) {
	leadership := &fakeLeadership{}
	register := newTokenRegister(leadership, 1)
	register.maybeSwap(&wire.ChangeBatch{FencingToken: 1, NextFencingToken: 3}, 20)
	if register.updateAnnounced(&fakeSource{resolved: 20}) {
		t.Fatal("the token was announced before the leadership was confirmed")
	}
	if leadership.confirmedRound = 1; register.updateAnnounced(&fakeSource{resolved: 10}) {
		t.Fatal("the token was announced before the log had the accepted batches")
	}
	if !register.updateAnnounced(&fakeSource{resolved: 20}) || register.announced != 3 {
		t.Fatalf("the announced token is %d, expected 3", register.announced)
	}
}
