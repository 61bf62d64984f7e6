package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A node that was not rolled back has a later version without the fence, which the others would adopt.
func TestFenceOfSupersededSitePassesVersionsThatItMayHaveLost(t *testing.T) {
	current := &wire.SiteState{Version: 6}
	fenced := &wire.SiteState{Version: 7, Fence: &wire.Fence{Cause: wire.Fence_SUPERSEDED}}
	require.Greater(t, getMinStateVersion(current, fenced), uint64(lostStateVersionGap))
	require.Zero(t, getMinStateVersion(fenced, fenced.CloneSuccessor()))
}
