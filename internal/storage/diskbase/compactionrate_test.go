package diskbase

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

func TestCompactionRateFollowsDebt(t *testing.T) {
	const gibibyte = 1 << 30
	for _, test := range []struct {
		name                     string
		debtBytes, topLevelBytes int64
		runCount                 int32
		isClosing                bool
		expected                 rate.Limit
	}{
		{name: "no debt", expected: defaultMinCompactionRate},
		{name: "debt", debtBytes: 30 * gibibyte, topLevelBytes: gibibyte, runCount: compactionRunCount, expected: gibibyte},
		{name: "first compaction", topLevelBytes: 15 * gibibyte, runCount: compactionRunCount, expected: gibibyte / 2},
		{name: "behind", runCount: behindRunCount, expected: rate.Inf},
		{name: "closing", isClosing: true, expected: rate.Inf},
	} {
		var metrics pebble.Metrics
		metrics.Compact.EstimatedDebt = uint64(test.debtBytes)
		metrics.Levels[0].TablesSize, metrics.Levels[0].Sublevels = test.topLevelBytes, test.runCount
		engine := openTestEngine(t, Options{FS: vfs.NewMem(), Gate: version.NewGate(version.V1)})
		for shard := range kv.ShardID(2) {
			b, err := engine.OpenBase(shard)
			require.NoError(t, errors.Join(err, commitStep(b, 1)))
			b.(*base).levels.Load().metrics.Store(summarizeMetrics(&metrics, 0))
		}
		engine.findOpenBase(engine.getShardDirectory(1)).closing.Store(test.isClosing)
		if actual := engine.computeCompactionRate(); actual != test.expected {
			t.Errorf("%s: rate is %v, expected %v", test.name, actual, test.expected)
		}
		require.NoError(t, engine.Close())
	}
}
