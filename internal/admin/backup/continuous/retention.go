package continuous

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/common/model"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
)

// DefaultRetention is that of a new location.
const DefaultRetention = 7 * 24 * time.Hour

// selectRetention returns the retention to store and enforce. It is zero if neither the archive nor options has one.
func selectRetention(archive *backup.Archive, options Options) (time.Duration, error) {
	const advice = "pass --shorten-retention to delete the older history, or omit --retention to keep it"
	stored, requested := archive.Last.Retention, options.Retention
	switch {
	case requested < 0:
		return 0, fmt.Errorf("the retention is %s, and must be positive", requested)
	case archive.GetLastSequence() == 0:
		return cmp.Or(requested, DefaultRetention), nil
	case requested == 0:
		if stored == 0 {
			options.Logger.Warn("the location stores no retention, so nothing expires; start the backup once with --retention")
		}
		return stored, nil
	case options.ShortensRetention:
	case requested < stored:
		return 0, fmt.Errorf("--retention is %s, but the location stores %s: %s", model.Duration(requested), model.Duration(stored), advice)
	case stored == 0 && archive.CountExpiredBases(archive.Last, requested) > 0:
		return 0, fmt.Errorf("--retention is %s, but the location reaches back to %s: %s", model.Duration(requested), archive.Bases[0].SnapshotTime.Format(time.RFC3339), advice)
	}
	return requested, nil
}

// getPrunedAge returns the age at which history expires. Without a known retention, none does.
func (o Options) getPrunedAge() time.Duration { return cmp.Or(o.Retention, math.MaxInt64) }
