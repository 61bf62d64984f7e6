package wire

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func (state *SiteState) searchFormations(shard uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(state.GetFormations(), shard, func(formation *Formation, shard uint32) int { return cmp.Compare(formation.Shard, shard) })
}

// FindFormation returns the formation of shard, or nil if none is recorded.
func (state *SiteState) FindFormation(shard kv.ShardID) *Formation {
	if index, isFound := state.searchFormations(uint32(shard)); isFound {
		return state.Formations[index]
	}
	return nil
}

// SetFormation adds or replaces the formation of formation.Shard.
func (state *SiteState) SetFormation(formation *Formation) {
	if index, isFound := state.searchFormations(formation.Shard); isFound {
		state.Formations[index] = formation
	} else {
		state.Formations = slices.Insert(state.Formations, index, formation)
	}
}

// IsOnlyPossibleHost reports whether no other node than node may have a replica of the group.
func (group *Placement) IsOnlyPossibleHost(node kv.NodeID) bool {
	isOther := func(host uint32) bool { return host != uint32(node) }
	return len(group.Nodes) > 0 && !slices.ContainsFunc(group.Nodes, isOther) && !slices.ContainsFunc(group.PreviousVoters, isOther)
}
