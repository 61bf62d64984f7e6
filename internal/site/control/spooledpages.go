package control

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A move does not copy spooled pages (H9), and a shard's leader accepts them only from members.
// A leaving node therefore stays a member while it has any, unless the operator has given up its disk.

// getSpooledPageCount returns the count that node last reported.
func (n *nodeView) getSpooledPageCount(node kv.NodeID) uint64 {
	if node == n.config.Self && n.config.GetCounters != nil {
		return n.config.GetCounters().SpooledPageCount
	}
	if p := n.detector.findPeer(node); p != nil {
		return p.last.GetSpooledPageCount()
	}
	return 0
}

// findSpoolHolder returns one of nodes that has spooled pages and is not among lostNodes, or zero.
func (n *nodeView) findSpoolHolder(nodes, lostNodes []uint32) kv.NodeID {
	for _, node := range nodes {
		if n.getSpooledPageCount(kv.NodeID(node)) > 0 && !slices.Contains(lostNodes, node) {
			return kv.NodeID(node)
		}
	}
	return 0
}

func (n *nodeView) findLeavingSpoolHolder() kv.NodeID {
	return n.findSpoolHolder(n.state.MembershipTarget.GetLeaving(), n.state.MembershipTarget.GetLost())
}

// describeSpoolWait returns the end of a removal's message while findLeavingSpoolHolder returns node.
func (n *nodeView) describeSpoolWait(node kv.NodeID) string {
	message := fmt.Sprintf("; waiting for node %d to export %d spooled pages of another majority's commits", node, n.getSpooledPageCount(node))
	switch {
	case !n.hasAnswered(node):
		return message + fmt.Sprintf(": start it, or run `plimsoll node remove %d --force` to give those commits up", node)
	case isSplit(n.state):
		return message + ", which it does once the fence has ended"
	default:
		return message
	}
}
