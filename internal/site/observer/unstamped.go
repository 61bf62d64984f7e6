package observer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// firstStartCount is that of a disk which has run only below deployment version 4. No observer can have it.
const firstStartCount = 1

func (g *Gate) isUnstamped() bool { return g.record.StartCount == 0 }

// isMigrated reports whether an unstamped disk with the stored state has run below deployment version 4. It may
// then be a snapshot from before the migration. The state of an empty or newly initialized disk has version 1.
func (g *Gate) isMigrated(state *wire.SiteState) bool {
	// A node that has not been added and has no replica can answer only what an empty disk would.
	isSpare := !slices.Contains(state.ListLocalNodes(), g.config.Self) && len(g.log.GetGroups()) == 0
	return state.Version > 1 && !state.HasStoredVersion(version.V4) && !isSpare
}
