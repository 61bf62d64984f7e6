package manual

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

func TestRelativeLinksResolveInReleaseArchive(t *testing.T) {
	slowtest.Require(t)
	directory := t.TempDir()
	build := exec.CommandContext(t.Context(), "../../../scripts/release.sh", directory)
	build.Stderr = t.Output()
	output, err := build.Output()
	require.NoError(t, err)
	archivePath := strings.TrimSpace(string(output))
	output, err = exec.CommandContext(t.Context(), "tar", "-xzf", archivePath, "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)

	root := strings.TrimSuffix(archivePath, ".tar.gz")
	require.FileExists(t, filepath.Join(root, "plimsoll"))
	require.FileExists(t, filepath.Join(root, "README.md"))
	require.Empty(t, findBrokenLinks(t, os.DirFS(root)))
}
