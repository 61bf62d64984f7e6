package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkArchiveSpace refuses a write that the commit archive has no space for (S5). The
// reconciliation log's own commits need almost none, and the standby's return can depend on them.
func (a *admissionControl) checkArchiveSpace(id kv.TxnID, prepares []wire.Prepare) *pb.Error {
	err := a.checkFullArchive()
	if err == nil || id.IsReserved() || !hasWrites(prepares) {
		return nil
	}
	a.stats.DiskRefusalCount.Add(1)
	return err
}

func (a *admissionControl) checkFullArchive() *pb.Error {
	node := a.progress.GetFullArchiveNode()
	if node == 0 || a.site.IsArchiveDiscarded() {
		return nil
	}
	return newError(pb.Error_THROTTLED, "node %d has no disk space left for the commits that the standby lacks; writes resume when the "+
		"standby has them, or after `plimsoll standby discard-archive --force`, which gives up their export as whole transactions", node)
}
