package failover

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// HasTombstonesSince reports whether every deletion above fork has left a tombstone.
func HasTombstonesSince(timelines []*wire.Timeline, fork kv.Timestamp) bool {
	return slices.ContainsFunc(timelines, func(timeline *wire.Timeline) bool {
		return timeline.Tombstones == wire.Timeline_RECORDING && kv.Timestamp(timeline.ForkTimestamp) == fork
	})
}

// advanceTombstones stops the recording of deletions once no lost commit can be
// applied any more, and forgets the tombstones once they have been swept.
func (t *transition) advanceTombstones() {
	finished := t.FinishedTombstones
	if t.getRole() != wire.Role_ROLE_PRIMARY || t.isChanged || finished == wire.Timeline_NONE || finished != t.state.GetTombstoneState() {
		return
	}
	next := wire.Timeline_NONE
	if finished == wire.Timeline_RECORDING {
		next = wire.Timeline_OBSOLETE
	}
	for _, timeline := range t.edit().Timelines {
		timeline.Tombstones = min(timeline.Tombstones, next)
	}
}
