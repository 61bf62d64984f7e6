package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestSelectorDelaysOnlyAfterUnavailableNode(t *testing.T) {
	candidates, isDead := []kv.NodeID{1, 2}, func(kv.NodeID) bool { return false }
	for status, expectedDue := range map[wire.Changes_Status]bool{wire.Changes_EXPIRED: true, wire.Changes_UNAVAILABLE: false} {
		var selector sourceSelector
		selector.recordFailure(selector.selectNode(candidates, time.Second, isDead), status, time.Second)
		require.Equal(t, expectedDue, selector.isDue(time.Second, isDead), status)
	}
}
