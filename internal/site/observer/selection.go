package observer

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// maxLocalObserverCount leaves a majority, with the external vote, when three nodes or one of three failure domains are down.
	maxLocalObserverCount = 6
	// maxRemoteObserverCount bounds the nodes of the other site that can cast the external vote.
	maxRemoteObserverCount = 3
)

// observerSet has the observers of one node.
type observerSet struct {
	// local are in the node's site, and have one vote each.
	local []kv.NodeID
	// external are nodes of the other site, and the witness. They share one vote.
	external []kv.NodeID
	// tieBreaker is zero, or the one of local without which no answers suffice.
	tieBreaker kv.NodeID
}

func (s observerSet) listNodes() []kv.NodeID { return slices.Concat(s.local, s.external) }

// canTie reports whether one dead node leaves neither a majority nor an external vote.
func (s observerSet) canTie() bool { return len(s.local) == 2 && len(s.external) == 0 }

func encodeNodes(nodes []kv.NodeID) (ids []uint32) {
	for _, node := range nodes {
		ids = append(ids, uint32(node))
	}
	return ids
}

// selectObservers returns the observers of self among the members of state.
//
// It keeps each of previous for as long as that is a member. Otherwise a disk from before a membership
// change would ask former observers, whose stamps are as old as its own, and they would vouch for it.
func selectObservers(self kv.NodeID, state *wire.SiteState, previous []uint32) observerSet {
	set := observerSet{
		local:    selectMembers(self, state.ListMembers(true), previous, maxLocalObserverCount),
		external: selectMembers(self, state.ListMembers(false), previous, maxRemoteObserverCount),
	}
	if state.Witness != nil {
		set.external = append(set.external, kv.WitnessNode)
	}
	return set
}

// selectMembers returns up to maxCount of candidates, in ascending order. After those in previous, it
// prefers the failure domain that it has used least, and then a hash, which spreads the observers' load.
func selectMembers(self kv.NodeID, candidates []*wire.Member, previous []uint32, maxCount int) (selected []kv.NodeID) {
	domainCounts := map[string]int{}
	getRank := func(member *wire.Member) int {
		if slices.Contains(previous, member.Id) {
			return -1
		}
		return domainCounts[member.FailureDomain]
	}
	computeHash := func(member *wire.Member) uint64 {
		return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(self)<<32|uint64(member.Id)))
	}
	candidates = slices.DeleteFunc(candidates, func(member *wire.Member) bool { return member.Id == uint32(self) })
	for len(candidates) > 0 && len(selected) < maxCount {
		best := slices.MinFunc(candidates, func(left, right *wire.Member) int {
			return cmp.Or(cmp.Compare(getRank(left), getRank(right)), cmp.Compare(computeHash(left), computeHash(right)))
		})
		selected = append(selected, kv.NodeID(best.Id))
		domainCounts[best.FailureDomain]++
		candidates = slices.DeleteFunc(candidates, func(member *wire.Member) bool { return member == best })
	}
	slices.Sort(selected)
	return selected
}
