package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestAbandonedBranchExcusesOnlyTokensAboveFork(t *testing.T) {
	first, switched := &wire.Timeline{Id: 1}, &wire.Timeline{Id: 2, ForkTimestamp: 20, Lossless: true}
	promoted, later := &wire.Timeline{Id: 3, ForkTimestamp: 50, KeepsAllCommits: true}, &wire.Timeline{Id: 4, ForkTimestamp: 90}
	newTimeline := func(descendants ...*wire.Timeline) *timeline {
		return &timeline{lineage: append([]*wire.Timeline{first}, descendants...)}
	}
	for name, test := range map[string]struct {
		issuer, refuser *timeline
		timestamp       kv.Timestamp
		expected        bool
	}{
		"other branch above the fork": {newTimeline(promoted), newTimeline(switched, later), 50, true},
		"other branch at the fork":    {newTimeline(promoted), newTimeline(switched), 20, false},
		"issuer without a fork":       {newTimeline(), newTimeline(switched), 50, false},
		"refuser without a fork":      {newTimeline(promoted), newTimeline(), 50, false},
		"same branch":                 {newTimeline(switched, later), newTimeline(switched), 50, false},
	} {
		issued := &delivery{position: kv.FeedPosition{Timestamp: test.timestamp}, origin: origin{timeline: test.issuer}}
		refused := refusal{delivery: issued, origin: origin{timeline: test.refuser}}
		require.Equal(t, test.expected, refused.isFromAbandonedBranch(newTimeline()), name)
	}
}
