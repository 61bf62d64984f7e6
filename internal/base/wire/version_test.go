package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

func TestLowerStoredVersionRunsAtOldest(t *testing.T) {
	for stored := range uint32(version.Oldest) {
		state := &SiteState{DeploymentVersion: stored}
		require.True(t, state.Allows(version.Oldest), "stored version %d", stored)
		require.False(t, state.Allows(version.Latest), "stored version %d", stored)
		require.False(t, state.HasStoredVersion(version.Oldest), "stored version %d", stored)
	}
}
