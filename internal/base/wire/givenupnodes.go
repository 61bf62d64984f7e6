package wire

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// AddGivenUpNodes records nodes that a `node recover` may have declared lost.
func (state *SiteState) AddGivenUpNodes(nodes []uint32) {
	state.GivenUpNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(state.GivenUpNodes, nodes))))
}

// IsRecoverySurvivor reports whether the site has recorded a `node recover`, and none that has given up the member node.
func (state *SiteState) IsRecoverySurvivor(node kv.NodeID) bool {
	return len(state.GivenUpNodes) > 0 && !slices.Contains(state.GivenUpNodes, uint32(node)) && state.FindMember(uint32(node)) != nil
}
