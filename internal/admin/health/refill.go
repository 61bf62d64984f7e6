package health

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func checkRefill(site *pb.SiteStatus) (predicate, nextStep string) {
	refill := site.GetStandby().GetRefill()
	if refill == nil || site.GetRole() != pb.SiteRole_STANDBY || isStalledByDeadNodes(site) {
		return "", ""
	}
	return fmt.Sprintf("is refilling %d shards on node %s: %s", refill.ShardCount, FormatIDs(refill.Nodes), wire.DescribeTransfer(refill)),
		"wait for the refill, and follow it with `plimsoll status`"
}
