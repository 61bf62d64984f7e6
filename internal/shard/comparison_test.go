package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// An abandoned sibling timeline has higher epochs than the primary's, and rejoins without a proven common timestamp.
func TestBaseAboveAllTimestampsOfThePrimaryIsComparedByRows(t *testing.T) {
	const epochGap = 1 << 30
	c := newCluster(t, 1)
	c.commit(newPut("kept", "1"))
	c.advance(time.Second)
	c.crash(c.getNode(4))
	c.liftLimit()
	c.epoch += epochGap
	c.commit(newPut("lost", "2"))
	c.advance(7 * time.Minute)
	c.isCutFrozen = true
	c.start(c.getNode(4))
	cut := c.standby.progress.Cut
	c.setRole(c.standby, wire.Role_ROLE_FENCED_STANDBY)
	c.setRole(c.primary, wire.Role_ROLE_FENCED_PRIMARY)
	c.epoch -= epochGap
	c.primary, c.standby, c.isCutFrozen = c.standby, c.primary, false
	c.forkSite(c.primary, wire.Role_ROLE_PRIMARY, cut)
	c.forkSite(c.standby, wire.Role_ROLE_STANDBY, 0)
	c.updateSite(c.standby, func(state *wire.SiteState) { state.Timelines = c.primary.state.Timelines })

	var keys []string
	request := &wire.FetchLost{BaseStale: true}
	c.waitUntil("the comparison to end", 30*time.Second, func() bool {
		c.send(c.waitForLeader(c.standby), request.CloneVT())
		result := take[*wire.FetchLostResult](c)
		if c.inbox = nil; len(result.GetLost()) > 0 && result.Lost[0].Sequence != request.AfterSequence {
			keys, request.AfterSequence = append(keys, c.decodeLostKeys(result.Lost[0])...), result.Lost[0].Sequence
		}
		return result != nil && len(result.Lost) == 0 && request.AfterSequence != 0
	})
	if expected := []string{"lost"}; !slices.Equal(keys, expected) {
		t.Errorf("the lost keys are %q, expected %q", keys, expected)
	}
}
