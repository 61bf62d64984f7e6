package control

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A move does not copy spooled pages (H9), and a shard's leader accepts them only from members.
// A leaving node therefore stays a member while it has any, unless the operator has given up its disk.

// getExportReport returns what node has last reported. Unless isComplete, it may have further pages.
func (n *nodeView) getExportReport(node uint32) (pageCount uint64, isComplete bool) {
	if p := n.detector.findPeer(kv.NodeID(node)); p != nil {
		return p.last.GetSpooledPageCount(), p.last.GetStateVersion() >= n.state.Version && !p.last.HasUncomparedReplicas
	}
	if kv.NodeID(node) != n.config.Self || n.config.GetCounters == nil {
		return 0, true
	}
	counters := n.config.GetCounters()
	return counters.SpooledPageCount, !counters.HasUncomparedReplicas
}

// listExportHolders returns wire.SiteState.ExportHolders for next. Without that list, a control leader that has
// restarted would take a dead holder's missing heartbeat for zero pages. Any node of a split site can spool
// a page and die before its next heartbeat, so the state that permits spooling lists them all.
func (n *nodeView) listExportHolders(next *wire.SiteState) []uint32 {
	holders := slices.DeleteFunc(listMemberIDs(next.ListMembers(true)), func(node uint32) bool {
		pageCount, isComplete := n.getExportReport(node)
		return pageCount == 0 && !isSplit(next) && !isSplit(n.state) && (isComplete || !slices.Contains(n.state.ExportHolders, node))
	})
	slices.Sort(holders)
	return holders
}

func (l *leader) maybeUpdateExportHolders() {
	if !l.isProposingState && !slices.Equal(l.listExportHolders(l.state), l.state.ExportHolders) {
		l.proposeState(l.state.CloneSuccessor())
	}
}

// findSpoolHolder returns one of nodes that may have spooled pages and is not among lostNodes, or zero.
func (n *nodeView) findSpoolHolder(nodes, lostNodes []uint32) kv.NodeID {
	for _, node := range nodes {
		pageCount, isComplete := n.getExportReport(node)
		// A node that has just started does not know yet that a replica has diverged.
		mayFindPages := !isComplete && n.hasAnswered(kv.NodeID(node))
		if (pageCount > 0 || mayFindPages || slices.Contains(n.state.ExportHolders, node)) && !slices.Contains(lostNodes, node) {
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
	pageCount, _ := n.getExportReport(uint32(node))
	message := fmt.Sprintf("; waiting for node %d to export %d spooled pages of another majority's commits", node, pageCount)
	if pageCount == 0 {
		message = fmt.Sprintf("; waiting for node %d to report that it holds no commits of another majority", node)
	}
	switch {
	case !n.hasAnswered(node):
		return message + fmt.Sprintf(": start it, or run `plimsoll node remove %d --force` to give those commits up", node)
	case isSplit(n.state):
		return message + ", which it does once the fence has ended"
	default:
		return message
	}
}
