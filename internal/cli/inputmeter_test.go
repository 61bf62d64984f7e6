package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestImportEstimatesItsTimeOnlyForFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.gz")
	require.NoError(t, os.WriteFile(path, make([]byte, 400), 0o600))
	require.Error(t, new(inputMeter).addInput(path+".missing"))
	for other, expected := range map[string]time.Duration{path: 7 * time.Second, "-": 0} {
		var meter inputMeter
		var progress bulk.Progress
		require.NoError(t, meter.addInput(path))
		require.NoError(t, meter.addInput(other))
		meter.readBytes.Store(100)
		row := kv.Mutation{Payload: make([]byte, estimateIntervalBytes)}
		meter.addRow(row, &progress)
		progress.Add(bulk.CountRow(row.Key, row.Payload))
		left, _ := progress.EstimateTimeLeft(time.Second)
		require.Equal(t, expected, left)
	}
}
