package witnessserver

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The witness of 4ec7aff2 has written the file at an orderly stop, after `standby suspend` in a deployment of two nodes. Never replace it.
func TestFrozenWitnessStateOpens(t *testing.T) {
	file := stateFile{directory: t.TempDir(), deploymentID: "0abe44ae969b1a88"}
	require.NoError(t, os.CopyFS(file.directory, os.DirFS("testdata/release-4ec7aff2")))
	stored, err := file.load(discardingLogger)
	require.NoError(t, err)
	var state wire.WitnessState
	require.NoError(t, state.UnmarshalVT(stored))
	require.Equal(t, "east", state.Record.GetPrimarySite())
	require.True(t, state.Record.IsLimitLifted)
	require.NotZero(t, state.SealedSession)
	require.Equal(t, state.Record.WitnessSession, state.SealedSession)
	require.Len(t, state.Stamps.GetEntries(), 2)
}
