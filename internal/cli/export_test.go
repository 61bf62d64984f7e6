package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
)

func TestExportKeepsAFileThatAppearsWhileItRuns(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "rows.jsonl")
	_, err := exportToNewFile(path, func(io.Writer) (bulk.Counts, error) {
		return bulk.Counts{}, os.WriteFile(path, []byte("other"), 0o600)
	})
	require.ErrorContains(t, err, "exists")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "other", string(content))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
