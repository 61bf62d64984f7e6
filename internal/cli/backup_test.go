package cli

import (
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
)

func TestRowCountIsAttributedToTheBaseIfThereIsALog(t *testing.T) {
	for segmentCount, expected := range map[uint64]string{0: "25 rows", 3: "a base of 25 rows"} {
		result := backup.Result{LogSegmentCount: segmentCount}
		result.RowCount = 25
		if actual := describeBackup(result); !strings.HasPrefix(actual, expected) {
			t.Errorf("the description with %d log segments is %q, expected it to start with %q", segmentCount, actual, expected)
		}
	}
}
