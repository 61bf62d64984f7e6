package restorecheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The limit may have returned after the disks were copied.
func TestLiftedLimitAloneWaivesNoRestoredProcess(t *testing.T) {
	state := &wire.SiteState{Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}, LimitState: wire.LimitState_LIMIT_SUSPENDED, WaivedProcessIds: []uint64{7}}
	require.True(t, IsWaived(state, []uint64{7}))
	require.False(t, IsWaived(state, []uint64{7, 9}))
}
