package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestCheckpointLimitPassesCutOnlyWithLiftedLimitAndPressure(t *testing.T) {
	const cut, shipped, watermark = 10, 20, 30
	const small, large = 1, kv.MaxTransactionBytes
	const enforced, suspended = wire.LimitState_LIMIT_ENFORCED, wire.LimitState_LIMIT_SUSPENDED
	for _, test := range []struct {
		limit           wire.LimitState
		usedPercent     int
		bytesPerPercent int
		expected        kv.Timestamp
	}{
		{enforced, 99, large, cut}, {suspended, 10, large, cut}, {suspended, 60, large, shipped}, {suspended, 80, large, watermark},
		// A small budget refuses large writes as soon as it is under pressure, so the checkpoint does not wait for the stream.
		{enforced, 99, small, cut}, {suspended, 10, small, cut}, {suspended, 40, small, cut}, {suspended, 60, small, watermark}, {suspended, 80, small, watermark},
	} {
		local, _ := newTestShard(t)
		local.site.LimitState = test.limit
		local.site.progress = &wire.SiteProgress{Cut: cut, Watermark: watermark}
		c := checkpointer{localShard: local, budgets: &budgets{deltaBytes: 100 * test.bytesPerPercent, usedDeltaBytes: test.usedPercent * test.bytesPerPercent}}
		requireEqual(t, fmt.Sprintf("the limit for %+v", test), c.getLimit(shipped), test.expected)
	}
}

func TestManyReplicasCheckpointSmallDeltasLessOften(t *testing.T) {
	for _, test := range []struct {
		replicaCount, deltaBytes, usedPercent int
		pinningShards                         []kv.ShardID
		expected                              time.Duration
	}{
		{replicaCount: 64, deltaBytes: 1 << 20, expected: timing.CheckpointInterval},
		{replicaCount: 250, deltaBytes: 1 << 20, expected: 20 * time.Second},
		{replicaCount: 1024, deltaBytes: 1 << 20, expected: timing.SmallDeltaCheckpointInterval},
		{replicaCount: 1024, deltaBytes: minEfficientDeltaBytes, expected: timing.CheckpointInterval},
		{replicaCount: 1024, deltaBytes: 1 << 20, usedPercent: 50, expected: timing.CheckpointInterval},
		{replicaCount: 1024, deltaBytes: 1 << 20, pinningShards: []kv.ShardID{0}, expected: timing.CheckpointInterval},
	} {
		local, _ := newTestShard(t)
		mutation := kv.Mutation{Kind: kv.Put, Key: []byte("key"), Payload: make([]byte, test.deltaBytes)}
		local.store.Apply(kv.Commit{Timestamp: 1, Mutations: kv.Mutations(nil).Append(mutation)})
		c := checkpointer{localShard: local, stats: new(Stats), budgets: &budgets{
			deltaBytes: 100 << 20, usedDeltaBytes: test.usedPercent<<20 + 1, pinningShards: test.pinningShards,
		}}
		c.stats.ReplicaCount.Store(int64(test.replicaCount))
		requireEqual(t, fmt.Sprintf("the interval for %+v", test), c.getInterval(), test.expected)
		c.last = c.env.Now() - test.expected
		requireEqual(t, fmt.Sprintf("the span of a round for %+v", test), c.getSpan(), test.expected)
	}
}

func TestLateCheckpointsCatchUpAtBoundedRate(t *testing.T) {
	local, _ := newTestShard(t)
	mutation := kv.Mutation{Kind: kv.Put, Key: []byte("key"), Payload: make([]byte, minEfficientDeltaBytes)}
	local.store.Apply(kv.Commit{Timestamp: 1, Mutations: kv.Mutations(nil).Append(mutation)})
	c := checkpointer{localShard: local, stats: new(Stats), budgets: &budgets{deltaBytes: 100 << 20}}
	for age, expected := range map[time.Duration]time.Duration{10 * time.Second: 10 * time.Second, 30 * time.Second: 15 * time.Second, time.Hour: 20 * time.Second} {
		c.last = c.env.Now() - age
		requireEqual(t, fmt.Sprintf("the span of a round %v after the last checkpoint", age), c.getSpan(), expected)
	}
}

func TestAppendsBypassAdmissionWhileMemoryRemains(t *testing.T) {
	for _, test := range []struct {
		budgetMiB, usedMiB int
		expected           bool
	}{{100, 70, false}, {100, 80, true}, {1000, 800, false}, {1000, 900, true}} {
		b := budgets{deltaBytes: test.budgetMiB << 20, usedDeltaBytes: test.usedMiB << 20}
		requireEqual(t, fmt.Sprintf("mustAdmitAppends for %+v", test), b.mustAdmitAppends(), test.expected)
	}
}
