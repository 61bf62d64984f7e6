package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndoRefusesAnEmptyPrefix(t *testing.T) {
	command := newUndoCommand(new(app))
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{t.TempDir(), "--prefix", "", "--from", "timestamp:2", "--to", "timestamp:3"})
	require.ErrorContains(t, command.Execute(), "--prefix is empty")
}
