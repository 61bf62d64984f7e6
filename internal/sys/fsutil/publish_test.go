package fsutil

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func listNames(t *testing.T, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestNewFileHasNoNameWhileItIsWritten(t *testing.T) {
	directory := t.TempDir()
	probe, err := createUnnamedFile(directory, 0o600)
	if err != nil {
		t.Skipf("the file system has no unnamed files: %v", err)
	}
	require.NoError(t, probe.Close())
	path := filepath.Join(directory, "key.pem")
	require.NoError(t, WriteNewFile(path, 0o600, func(file io.Writer) error {
		_, err := io.WriteString(file, "secret")
		require.Empty(t, listNames(t, directory))
		return err
	}))
	require.Equal(t, []string{"key.pem"}, listNames(t, directory))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, []any{fs.FileMode(0o600), int64(len("secret"))}, []any{info.Mode(), info.Size()})
}

func TestPublishedFileHasOneNameBeforeTheDirectoryIsSynced(t *testing.T) {
	directory := t.TempDir()
	source, target := filepath.Join(directory, ".export"), filepath.Join(directory, "export")
	require.NoError(t, os.WriteFile(source, nil, 0o600))
	require.NoError(t, PublishFile(source, target))
	require.Equal(t, []string{"export"}, listNames(t, directory))
	require.NoError(t, os.WriteFile(source, nil, 0o600))
	require.ErrorIs(t, PublishFile(source, target), fs.ErrExist)
}
