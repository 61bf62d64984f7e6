package witnessserver

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

var discardingLogger = slog.New(slog.DiscardHandler)

func writeStateFile(t *testing.T) stateFile {
	file := stateFile{directory: t.TempDir(), deploymentID: "first"}
	require.NoError(t, file.Write([]byte("state")))
	return file
}

func TestLoadReturnsTheLastWriteAndRemovesTemporaryFiles(t *testing.T) {
	file := writeStateFile(t)
	temporaryPath := file.joinPath("." + stateFileName + "123")
	require.NoError(t, os.WriteFile(temporaryPath, []byte("torn"), 0o600))
	state, err := file.load(discardingLogger)
	require.NoError(t, err)
	require.Equal(t, "state", string(state))
	require.NoFileExists(t, temporaryPath)
}

func TestEveryDamageCountsAsAnEmptyDisk(t *testing.T) {
	file := writeStateFile(t)
	intact, err := os.ReadFile(file.joinPath(stateFileName))
	require.NoError(t, err)
	for index := range intact {
		flipped := bytes.Clone(intact)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:index]} {
			require.NoError(t, os.WriteFile(file.joinPath(stateFileName), damaged, 0o600))
			state, err := file.load(discardingLogger)
			require.NoError(t, err)
			require.Nil(t, state, "damage at byte %d", index)
		}
	}
	require.FileExists(t, file.joinPath(damagedFileName))
}

func TestLoadRefusesTheDirectoryOfAnotherOwner(t *testing.T) {
	file := writeStateFile(t)
	_, err := stateFile{file.directory, "second"}.load(discardingLogger)
	require.ErrorContains(t, err, `belongs to deployment "first"`)

	require.NoError(t, os.WriteFile(file.joinPath(nodeIdentityFileName), nil, 0o600))
	_, err = file.load(discardingLogger)
	require.ErrorContains(t, err, "belongs to a node")
}
