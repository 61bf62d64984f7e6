package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyTokenFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "customs.token")
	for _, content := range []string{"", " \r\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := (&app{target: targetFlags{endpoints: []string{"127.0.0.1:1"}, tokenPath: path}}).loadClientConfig()
		require.ErrorContains(t, err, "--token-file: "+path+" is empty")
	}
}
