package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestHistoriesWithASharedTermDivergeEarlier(t *testing.T) {
	newPosition := func(firstTermEnd, index uint64) *wire.LogPosition {
		return &wire.LogPosition{Term: 2, Index: index, TermEnds: []*wire.TermEnd{{Term: 1, Index: firstTermEnd}}}
	}
	require.True(t, AreDivergent(newPosition(4, 10), newPosition(5, 12)))
	require.False(t, AreDivergent(newPosition(5, 10), newPosition(5, 12)))
}
