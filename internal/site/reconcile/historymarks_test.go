package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestAppliedEntryWithUnknownReadsMayRepeatEarlierFailover(t *testing.T) {
	for name, test := range map[string]struct {
		appliedAt, pendingAt kv.Timestamp
		dependency           kv.Dependency
		expected             string
	}{
		"earlier failover":  {210, 110, kv.Conditional, "reads on unknown keys"},
		"only written keys": {210, 110, kv.ConditionalOnWrittenKeys, ""},
		"unconditional":     {210, 110, kv.Unconditional, ""},
		"same failover":     {120, 110, kv.Conditional, ""},
		"later failover":    {110, 210, kv.Conditional, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMemorySite(t)
			pending := s.mergeScript(test.pendingAt, kv.Unconditional, "add card/1 -500")
			s.requireApply("", false, s.mergeScript(test.appliedAt, test.dependency, "add card/2 -500"))
			s.requireResults(newUnaffectedRequest(pending), test.expected)
			if test.expected != "" {
				s.requireApply("", false, pending)
			}
			s.requireValue("card/1", "-500")
		})
	}
}

func TestRepeatableHistoriesOfOneFork(t *testing.T) {
	newTimeline := func(followsLostHistory bool) *wire.Timeline {
		return &wire.Timeline{ForkTimestamp: 100, Tombstones: wire.Timeline_RECORDING, HasRangeTombstones: true, FollowsLostHistory: followsLostHistory}
	}
	fromPrimary, one := &pb.LostTransaction{ForkTimestamp: 100, CommitTimestamp: 110}, []*wire.Timeline{newTimeline(false)}
	require.Equal(t, []lostHistory{{100, true}}, listRepeatableHistories(fromPrimary, one), "a primary can have reverted unnoticed")
	require.Empty(t, listRepeatableHistories(&pb.LostTransaction{ForkTimestamp: 100, CommitTimestamp: 110, OnlyFromStandby: true}, one))
	both := []lostHistory{{100, false}, {100, true}}
	require.Equal(t, both, listRepeatableHistories(fromPrimary, []*wire.Timeline{newTimeline(false), newTimeline(false)}), "two failovers share the fork")
	afterRevert := &pb.LostTransaction{ForkTimestamp: 80, CommitTimestamp: 90, FollowsLostHistory: true}
	require.Subset(t, listRepeatableHistories(afterRevert, []*wire.Timeline{newTimeline(true)}), append(both, lostHistory{99, false}))
}
