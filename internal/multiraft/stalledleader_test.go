package multiraft

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStalledLeaderIsDeposedUnlessMajorityNeedsIt(t *testing.T) {
	g := startGroup(t)
	g.requireLeaders(1)
	reportStall := func(follower kv.NodeID, dead ...uint32) {
		g.nodes[follower].SetLiveness(&wire.Liveness{Dead: dead, DrainingPeers: []uint32{1}, StalledPeers: []uint32{1}})
	}
	reportStall(2, 3)
	reportStall(3, 2)
	g.advance(time.Second)
	g.requireLeaders(1)

	reportStall(2)
	reportStall(3)
	g.advance(time.Second)
	g.requireLeaders(2)
}
