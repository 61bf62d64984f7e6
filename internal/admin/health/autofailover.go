package health

import (
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// DescribeAutoFailover returns whether site, a standby, would promote itself. It is empty for a primary, and without auto_failover_delay.
func DescribeAutoFailover(site *pb.SiteStatus) string {
	switch status := site.GetAutoFailover(); {
	case status.GetArmed():
		return fmt.Sprintf("armed, with a delay of %v", time.Duration(status.DelayMs)*time.Millisecond)
	case status.GetObstacle() != "":
		return "not armed: " + status.Obstacle
	default:
		return ""
	}
}

// DescribeLastAutoFailover returns when and why an automatic failover has started the timeline of site, or "".
func DescribeLastAutoFailover(site *pb.SiteStatus) string {
	failover := site.GetLastAutoFailover()
	if failover == nil {
		return ""
	}
	return fmt.Sprintf("site %s took over automatically at %s, because neither it nor the witness had heard site %s for %v",
		failover.PromotedSite, formatUnixMs(failover.UnixMs), failover.ReplacedSite, time.Duration(failover.DelayMs)*time.Millisecond)
}

func checkAutoFailover(site *pb.SiteStatus) (predicate, nextStep string) {
	obstacle := site.GetAutoFailover().GetObstacle()
	if obstacle == "" {
		return "", ""
	}
	return "would not take over automatically: " + obstacle,
		"remove that cause, which `plimsoll status` names; until then, a lost primary needs `plimsoll promote --force`"
}
