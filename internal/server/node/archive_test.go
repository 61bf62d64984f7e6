package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard"
)

func newSiteState(nodeCount, replicaCount uint32) *wire.SiteState {
	state := &wire.SiteState{Site: "east", ReplicaCount: replicaCount}
	for index := range nodeCount {
		state.Members = append(state.Members, &wire.Member{Id: index + 1, Site: "east"})
	}
	return state
}

func TestArchiveLimitLeavesHalfOfSpaceAfterGrowth(t *testing.T) {
	require.EqualValues(t, 300, computeArchiveLimit(600, newSiteState(6, 3)))
	require.EqualValues(t, 300, computeArchiveLimit(600, newSiteState(6, 5)))
	require.EqualValues(t, 100, computeArchiveLimit(600, newSiteState(6, 1)))
	require.EqualValues(t, 150, computeArchiveLimit(600, newSiteState(2, 1)))
}

func TestArchiveRateFollowsRecentCommitsAndCompression(t *testing.T) {
	stats := &shard.Stats{}
	r := archiveReporter{stats: stats, maxBytes: 5000, getState: func() *wire.SiteState { return newSiteState(3, 3) }}
	now := time.Hour
	require.Nil(t, r.getStatus(1e6, now))
	measureRate := func(bytesPerSecond uint64) uint64 {
		for range 2 * archiveRateWindow / time.Second {
			now += time.Second
			stats.UnprotectedBytes.Add(bytesPerSecond)
			r.getStatus(1e6, now)
		}
		return r.getStatus(1e6, now).BytesPerSecond
	}
	stats.ArchivingCount.Store(1)
	require.EqualValues(t, 100, measureRate(100))
	stats.ArchivedBytes.Store(1000)
	stats.ArchiveRecordBytes.Store(250)
	require.EqualValues(t, 100, measureRate(400))
	require.Zero(t, measureRate(0))

	require.False(t, r.getStatus(0, now).IsFull())
	stats.ArchiveBytes.Store(4000)
	require.False(t, r.getStatus(1e6, now).IsFull())
	require.True(t, r.getStatus(4000, now).IsFull())
	stats.ArchiveBytes.Store(5000)
	require.True(t, r.getStatus(1e6, now).IsFull())
}
