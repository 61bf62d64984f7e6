package detector

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// maxSearchedLinkCount bounds the search of selectWithdrawingNodes, which tries both ends of each link.
const maxSearchedLinkCount = 8

// failedLink joins two live nodes that count each other as dead. The lower ID is first.
type failedLink [2]uint32

// listFailedLinks returns, in ascending order, those that this node can tell from deaths.
func (d *Detector) listFailedLinks() (links []failedLink) {
	for _, p := range d.peers {
		if d.IsDead(p.node) {
			if d.isReachedByPeer(p.node) {
				links = append(links, failedLink{uint32(min(d.self, p.node)), uint32(max(d.self, p.node))})
			}
			continue
		}
		for _, node := range p.last.GetDead() {
			if node > uint32(p.node) && d.findOtherEnd(p, node) != nil {
				links = append(links, failedLink{uint32(p.node), node})
			}
		}
	}
	slices.SortFunc(links, func(left, right failedLink) int { return slices.Compare(left[:], right[:]) })
	return links
}

// findOtherEnd returns the peer node, which p counts as dead, if it is alive and reports p in turn. Otherwise it returns nil.
func (d *Detector) findOtherEnd(p *peer, node uint32) *peer {
	other := d.findPeer(kv.NodeID(node))
	if other == nil || d.IsDead(other.node) || !slices.Contains(other.last.GetDead(), uint32(p.node)) {
		return nil
	}
	return other
}

func (d *Detector) isReachedByPeer(node kv.NodeID) bool {
	return slices.ContainsFunc(d.peers, func(p *peer) bool {
		return p.last != nil && !d.IsDead(p.node) && !slices.Contains(p.last.Dead, uint32(node))
	})
}

// selectWithdrawingNodes returns one end of each failed link, such that the fewest groups have only withdrawn or dead nodes.
// The leader of such a group is unreachable from some remaining node. Nodes that see the same links return the same ends.
// The result is nil if nothing is better than the default, which findPartitionRole applies to each link by itself.
func (d *Detector) selectWithdrawingNodes() (best []uint32) {
	links := d.listFailedLinks()
	if len(links) < 2 || len(links) > maxSearchedLinkCount {
		return nil
	}
	linkCounts := map[uint32]int{}
	for _, link := range links {
		linkCounts[link[0]]++
		linkCounts[link[1]]++
	}
	lowestCount := len(d.groups) + 1
	// Each set bit of reversedLinks withdraws the other end of its link than the default.
	for reversedLinks := 0; reversedLinks < 1<<len(links) && lowestCount > 0; reversedLinks++ {
		withdrawing := make([]uint32, len(links))
		for index, link := range links {
			defaultEnd := min(cmp.Compare(linkCounts[link[1]], linkCounts[link[0]])+1, 1)
			withdrawing[index] = link[defaultEnd^(reversedLinks>>index&1)]
		}
		canLead := func(node uint32) bool {
			return !slices.Contains(withdrawing, node) && (linkCounts[node] > 0 || !d.IsDead(kv.NodeID(node)))
		}
		leaderlessCount := 0
		for _, group := range d.groups {
			if !slices.ContainsFunc(group.GetNodes(), canLead) {
				leaderlessCount++
			}
		}
		if leaderlessCount < lowestCount {
			if lowestCount = leaderlessCount; reversedLinks > 0 {
				best = withdrawing
			}
		}
	}
	return best
}
