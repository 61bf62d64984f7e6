package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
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

	lostKeys, unknownKeys := c.collectComparedRows()
	require.Equal(t, []string{"lost"}, lostKeys)
	require.Empty(t, unknownKeys)
}

func (c *testCluster) collectComparedRows() (lostKeys, unknownKeys []string) {
	request := &wire.FetchLost{BaseStale: true}
	c.waitUntil("the comparison to end", 30*time.Second, func() bool {
		c.send(c.waitForLeader(c.standby), request.CloneVT())
		result := take[*wire.FetchLostResult](c)
		if c.inbox = nil; len(result.GetLost()) == 0 || result.Lost[0].Sequence == request.AfterSequence {
			return result != nil && len(result.Lost) == 0 && request.AfterSequence != 0
		}
		for _, lost := range result.Lost {
			if request.AfterSequence = lost.Sequence; lost.OutcomeUnknown {
				unknownKeys = append(unknownKeys, c.decodeLostKeys(lost)...)
			} else {
				lostKeys = append(lostKeys, c.decodeLostKeys(lost)...)
			}
		}
		return false
	})
	return lostKeys, unknownKeys
}

// The first incarnation of a primary that has migrated from 4d6bfe6 starts above its standby's commits.
func TestOverwrittenRowOfUnprovenHistoryHasUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.commit(newPut("equal", "1"), newPut("overwritten", "1"))
	c.advance(2 * timing.IdleCheckpointInterval)
	standby := c.getNode(4)
	c.setIsolated(standby, true)
	end := uint64(c.issueTimestamp())
	c.commitIntoTables("overwritten")
	c.send(standby, &wire.HistoryMismatch{Timeline: c.standby.state.Mode.Timeline, History: &wire.History{
		End: end + 1, Incarnations: []*wire.Incarnation{{Id: 1, Start: end, IsAlwaysRecorded: true}},
	}})
	c.advance(time.Second)
	c.setIsolated(standby, false)
	lostKeys, unknownKeys := c.collectComparedRows()
	require.Empty(t, lostKeys)
	require.Equal(t, []string{"overwritten"}, unknownKeys)
}
