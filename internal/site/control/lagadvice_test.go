package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

func TestLagAdviceFollowsCause(t *testing.T) {
	for expectedAdvice, edit := range map[string]func(*wire.ShardReport){
		"start or reconnect its nodes": func(report *wire.ShardReport) { report.Shard = 0 },
		"inspect that node":            func(report *wire.ShardReport) { report.ResolvedTimestamp, report.InDoubtCount = 1, 7 },
		wire.StandbyLagRemedy:          func(*wire.ShardReport) {},
	} {
		s := newSite(t, config.Primary, 4)
		for timestamp := range uint64(100) {
			s.route(100, 1, &wire.CrossSiteHeartbeat{Site: "remote", Summary: failover.Summarize(s.initial)})
			s.report(timestamp+2, timestamp+2, func(shards []*wire.ShardReport) { edit(shards[3]) })
			s.advance(timing.TickInterval)
		}
		cause := s.getLeader().agent.leader.describeLagCause()
		require.Contains(t, cause, expectedAdvice)
		if expectedAdvice != wire.StandbyLagRemedy {
			require.NotContains(t, cause, "suspend")
		}
	}
}

// A healthy standby across a round trip of 120 ms can lag by 300 ms. If that counted as high, its feeds would never get history.
func TestHighLagLiesBetweenHealthyLagAndRefusal(t *testing.T) {
	for _, limit := range []time.Duration{time.Second, 10 * time.Second} {
		require.Greater(t, computeHighLag(limit), 300*time.Millisecond)
		require.Less(t, computeHighLag(limit), limit*8/10)
	}
}
