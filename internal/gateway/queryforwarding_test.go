package gateway

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOverdueQueryIsForwarded(t *testing.T) {
	for name, test := range map[string]struct {
		deployment    version.Deployment
		deadNodes     []uint32
		expectedCount int
	}{
		"live intermediate": {version.V4, nil, 1},
		"dead intermediate": {version.V4, []uint32{3}, 0},
		"dead leader":       {version.V4, []uint32{2}, 0},
		"version 3":         {version.V3, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, func(_ *Config, site *wire.SiteState) { site.DeploymentVersion = uint32(test.deployment) })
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
