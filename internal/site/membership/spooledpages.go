package membership

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// A move does not copy spooled pages (H9), and a shard's leader accepts them only from members.
// A leaving node therefore stays a member while it has any, unless the operator has given up its disk.

// getExportReport returns what node has last reported. Unless isComplete, it may have further pages.
func (v View) getExportReport(node uint32) (pageCount uint64, isComplete bool) {
	if v.Detector.IsPeer(kv.NodeID(node)) {
		last := v.Detector.GetHeartbeat(kv.NodeID(node))
		return last.GetSpooledPageCount(), last.GetStateVersion() >= v.State.Version && !last.HasUncomparedReplicas
	}
	if kv.NodeID(node) != v.Self {
		return 0, true
	}
	return v.Reports.GetOwnExportReport()
}

// ListExportHolders returns wire.SiteState.ExportHolders for next. Without that list, a control leader that has
// restarted would take a dead holder's missing heartbeat for zero pages. Any node of a split site can spool
// a page and die before its next heartbeat, so the state that permits spooling lists them all.
func (v View) ListExportHolders(next *wire.SiteState) []uint32 {
	holders := slices.DeleteFunc(placement.ListMemberIDs(next.ListMembers(true)), func(node uint32) bool {
		pageCount, isComplete := v.getExportReport(node)
		return pageCount == 0 && !next.IsSplit() && !v.State.IsSplit() && (isComplete || !slices.Contains(v.State.ExportHolders, node))
	})
	slices.Sort(holders)
	return holders
}

// PlanExportHolders returns a successor of the state if its ExportHolders is outdated, and otherwise nil.
func (v View) PlanExportHolders() *wire.SiteState {
	if v.IsProposing || slices.Equal(v.ListExportHolders(v.State), v.State.ExportHolders) {
		return nil
	}
	return v.State.CloneSuccessor()
}

// findSpoolHolder returns one of nodes that may have spooled pages and is not among lostNodes, or zero.
func (v View) findSpoolHolder(nodes, lostNodes []uint32) kv.NodeID {
	for _, node := range nodes {
		pageCount, isComplete := v.getExportReport(node)
		// A node that has just started does not know yet that a replica has diverged.
		mayFindPages := !isComplete && v.Detector.HasAnswered(kv.NodeID(node))
		if (pageCount > 0 || mayFindPages || slices.Contains(v.State.ExportHolders, node)) && !slices.Contains(lostNodes, node) {
			return kv.NodeID(node)
		}
	}
	return 0
}

func (v View) findLeavingSpoolHolder() kv.NodeID {
	return v.findSpoolHolder(v.State.MembershipTarget.GetLeaving(), v.State.MembershipTarget.GetLost())
}

// describeSpoolWait returns the end of a removal's message while findLeavingSpoolHolder returns node.
func (v View) describeSpoolWait(node kv.NodeID) string {
	pageCount, _ := v.getExportReport(uint32(node))
	message := fmt.Sprintf("; waiting for node %d to export %d spooled pages of another majority's commits", node, pageCount)
	if pageCount == 0 {
		message = fmt.Sprintf("; waiting for node %d to report that it holds no commits of another majority", node)
	}
	switch {
	case !v.Detector.HasAnswered(node):
		return message + fmt.Sprintf(": start it, or run `plimsoll node remove %d --force` to give those commits up", node)
	case v.State.IsSplit():
		return message + ", which it does once the fence has ended"
	default:
		return message
	}
}
