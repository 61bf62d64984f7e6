package gateway

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPausedGatewayRepeatsNoExpiredPrepare(t *testing.T) {
	h := newHarness(t)
	_, request := h.newCommit(0)
	h.submit(request)
	takeMessages[*wire.Prepare](h, 1)
	h.env.Clock += timing.PrepareTimeout
	h.deliver(3, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{2}})
	takeMessages[*wire.Prepare](h, 0)
	h.advance(timing.TickInterval)
	takeMessages[*wire.Query](h, 1)
}

func TestNoLatePrepareFollowsContinuation(t *testing.T) {
	h := newHarness(t)
	_, request := h.newCommit(0, 1)
	h.submitWithoutEpoch(request)
	takeMessages[*wire.Prepare](h, 1)
	h.site = h.site.CloneVT()
	h.site.Timelines[0].Continuations = []*wire.Continuation{{Id: testTimeline + 1}}
	h.deliver(1, h.site)
	h.gateway.coordinator.sendLatePrepares(h.gateway.epochs.served+1, h.epoch)
	takeMessages[*wire.Prepare](h, 0)
	takeMessages[*wire.Query](h, 2)
}

func TestPrepareNamesContinuation(t *testing.T) {
	h := newHarness(t)
	h.gateway.coordinator.site = h.site.CloneVT()
	h.gateway.coordinator.site.Timelines[0].Continuations = []*wire.Continuation{{Id: testTimeline + 1}}
	_, request := h.newCommit(0)
	h.submit(request)
	if prepare := takeMessages[*wire.Prepare](h, 1)[0].Message; prepare.Continuation != testTimeline+1 {
		t.Errorf("the prepare is {%v}, expected continuation %d", prepare, testTimeline+1)
	}
}
