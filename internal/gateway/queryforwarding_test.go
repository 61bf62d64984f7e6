package gateway

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOverdueQueryIsForwarded(t *testing.T) {
	for name, test := range map[string]struct {
		deadNodes     []uint32
		expectedCount int
	}{
		"live intermediate": {nil, 1},
		"dead intermediate": {[]uint32{3}, 0},
		"dead leader":       {[]uint32{2}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.deliver(1, &wire.Liveness{Dead: test.deadNodes})
			key := transactionKey{kv.NewTxnID(5000, 0, 1), 7}
			h.deliver(1, newInDoubt(key))
			h.deliverVote(key, 0, prepared, 9)
			h.advance((minForwardedTimeoutCount - 1) * timing.RequestRetransmitTimeout)
			takeMessages[*wire.Forwarded](h, 0)
			h.advance(2 * timing.RequestRetransmitTimeout)
			for _, sent := range takeMessages[*wire.Forwarded](h, test.expectedCount) {
				requireEqual(t, "intermediate", sent.To, 3)
				requireEqual(t, "destination", sent.Message.Destination, 2)
			}
		})
	}
}
