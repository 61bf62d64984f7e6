package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// checkOutdatedVerdict restarts a node, while every shard repeats the verdict that it gave before that start.
func checkOutdatedVerdict(t *testing.T, verdict wire.HistoryCheck) error {
	s := newSite(t, config.Primary, 3)
	started := s.nodes[1]
	outdated := started.agent.progress.HistoryChallenge
	s.requireShipping(started, outdated, true)
	s.restart(started)
	s.advance(time.Second)
	for range 5 {
		s.route(100, s.getLeader().id, &wire.CrossSiteHeartbeat{Site: "remote", Summary: &wire.SiteSummary{
			Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines,
		}})
		resolved := started.agent.progress.Watermark + 1
		s.report(resolved, resolved, func(shards []*wire.ShardReport) {
			for _, shard := range shards {
				shard.HistoryCheck, shard.HistoryChallenge = verdict, outdated
			}
		})
	}
	if !getLast[*wire.SiteProgress](started).IsProcessUnchecked {
		return fmt.Errorf("a started node ships after the outdated verdict %v", verdict)
	}
	return nil
}

func TestStartedNodeDistrustsOutdatedVerdict(t *testing.T) {
	require.NoError(t, checkOutdatedVerdict(t, wire.HistoryCheck_HISTORY_PROVEN))
	require.NoError(t, checkOutdatedVerdict(t, wire.HistoryCheck_HISTORY_UNSPECIFIED))
}
