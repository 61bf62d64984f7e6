package shard

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestCheckpointLimitPassesCutOnlyWithLiftedLimitAndPressure(t *testing.T) {
	const cut, shipped, watermark = 10, 20, 30
	for _, test := range []struct {
		liftedReason string
		usedPercent  int
		expected     kv.Timestamp
	}{{"", 99, cut}, {"suspended", 10, cut}, {"suspended", 60, shipped}, {"suspended", 80, watermark}} {
		local, _ := newTestShard(t)
		local.site.remoteNodes, local.site.LimitLiftedReason = []kv.NodeID{4}, test.liftedReason
		local.site.progress = &wire.SiteProgress{Cut: cut, Watermark: watermark}
		c := checkpointer{localShard: local, budgets: &budgets{deltaBytes: 100 * kv.MaxTransactionBytes, usedDeltaBytes: test.usedPercent * kv.MaxTransactionBytes}}
		requireEqual(t, fmt.Sprintf("the limit for %+v", test), c.getLimit(shipped), test.expected)
	}
}
