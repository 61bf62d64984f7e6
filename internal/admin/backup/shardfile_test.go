package backup

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
)

func TestShardFileThatDoesNotDecodeFailsTheBackup(t *testing.T) {
	path, value := filepath.Join(t.TempDir(), "shard"), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // Never fails.
	rows := func(yield func(client.Row, error) bool) {
		yield(client.Row{Key: []byte("key"), Value: value}, nil)
		// The encoder's next write leaves zeros where its output was.
		if err := os.Truncate(path, 100); err != nil {
			t.Error(err)
		}
	}
	if _, err := writeShardFile(path, rows, new(bulk.Progress)); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("error %v, expected one that reports damage", err)
	}
}
