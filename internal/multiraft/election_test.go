package multiraft

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

func TestPreVoteThatMeetsHigherTermIsRepeatedWithoutBackoff(t *testing.T) {
	g := startGroup(t)
	g.isolate(3)
	g.propose(1, "entry that node 3 lacks")
	g.nodes[3].replica.applyEffects(recovery.Effects{Term: 1000})
	g.heal()
	g.isolate(1)
	g.nodes[2].replica.election.timer.termChangeCount = maxCampaignDoublings + 1
	g.advance(4 * timing.CampaignTimeout)
	if !g.nodes[2].replica.IsLeading() {
		t.Fatal("node 2, which has the longest log, does not lead")
	}
}
