package gateway

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A rolled-back node learns of the move of its shard after it has found a leader in the former majority.
func TestGatewayForgetsLeaderOutsidePlacement(t *testing.T) {
	h := newHarness(t)
	h.deliver(2, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{9}})
	h.site = h.site.CloneVT()
	h.site.Shards[0] = &wire.Placement{Nodes: []uint32{3}}
	h.deliver(1, h.site)
	_, request := h.newCommit(0)
	h.submit(request)
	takeMessages[*wire.Prepare](h, 0)
	h.deliver(3, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{2}})
	requireEqual(t, "recipient", takeMessages[*wire.Prepare](h, 1)[0].To, 3)
}
