package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func checkRefill(site *pb.SiteStatus) (predicate, nextStep string) {
	refill := site.GetStandby().GetRefill()
	if refill == nil || site.GetRole() != pb.SiteRole_STANDBY {
		return "", ""
	}
	end := "the end cannot be estimated yet"
	if refill.RemainingMs > 0 {
		remainingTime := max(time.Duration(refill.RemainingMs)*time.Millisecond, time.Second).Round(time.Second)
		end = fmt.Sprintf("about %s and %v remain", humanize.Bytes(refill.RemainingBytes), remainingTime)
	}
	return fmt.Sprintf("is refilling %d shards on node %s: %s received, %s/s, %s",
			refill.ShardCount, FormatIDs(refill.Nodes), humanize.Bytes(refill.ReceivedBytes), humanize.Bytes(refill.BytesPerSecond), end),
		"wait for the refill, and follow it with `plimsoll status`"
}
