package shard

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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
