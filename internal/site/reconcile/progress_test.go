package reconcile

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

// runCollector runs a collector for a minute, and delivers what respond returns for each fetch after latency, unless it is nil.
func runCollector(shardCount int, latency time.Duration, respond func(*wire.FetchLost) *wire.FetchLostResult) {
	const timeline, tickInterval = 7, 10 * time.Millisecond
	env := actortest.NewEnv(1)
	collector := NewCollector(env, 1, gateway.New(env, gateway.Config{NodeID: 1, ShardCount: shardCount}))
	collector.Receive(1, &wire.SiteState{Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: timeline}})
	assignment := &wire.LostSources{Timeline: timeline}
	for shard := range uint32(shardCount) {
		assignment.Sources = append(assignment.Sources, &wire.LostSource{Shard: shard, Leader: 2, BatchCount: 1})
	}
	resultsByArrival := map[time.Duration][]*wire.FetchLostResult{}
	for ; env.Clock < time.Minute; env.Clock += tickInterval {
		collector.Receive(1, assignment)
		for _, result := range resultsByArrival[env.Clock] {
			collector.Receive(2, result)
		}
		collector.Tick()
		env.Flush(collector)
		actortest.Take[*wire.MergeProgress](env)
		for _, fetch := range actortest.Take[*wire.FetchLost](env) {
			if result := respond(fetch.Message); result != nil {
				resultsByArrival[env.Clock+latency] = append(resultsByArrival[env.Clock+latency], result)
			}
		}
	}
}

func TestSlowBatchIsMergedAlthoughItsFirstCopyIsLost(t *testing.T) {
	// The commit is below the fork, so merging it needs no gateway call.
	commits := new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, kv.Commit{Timestamp: 1}))
	lost := &wire.LostBatch{Sequence: 1, ForkTimestamp: 2, Batch: &wire.ChangeBatch{Commits: commits}}
	fetchCount, isMerged := 0, false
	runCollector(1, 6*time.Second, func(fetch *wire.FetchLost) *wire.FetchLostResult {
		if isMerged = fetch.AfterSequence == lost.Sequence; isMerged {
			return nil
		}
		if fetchCount++; fetchCount == 1 {
			return nil
		}
		return &wire.FetchLostResult{RequestId: fetch.RequestId, Lost: []*wire.LostBatch{lost}}
	})
	if !isMerged || fetchCount > 3 {
		t.Errorf("after %d fetches the batch is merged: %t, expected it after at most 3", fetchCount, isMerged)
	}
}

func TestFinishedSourcesDoNotStarveOthers(t *testing.T) {
	const shardCount = 6 * maxActiveSources
	isFetched := map[uint32]bool{}
	runCollector(shardCount, 120*time.Millisecond, func(fetch *wire.FetchLost) *wire.FetchLostResult {
		isFetched[fetch.Shard] = true
		return &wire.FetchLostResult{RequestId: fetch.RequestId}
	})
	if len(isFetched) != shardCount {
		t.Errorf("the collector fetched from %d shards, expected %d", len(isFetched), shardCount)
	}
}
