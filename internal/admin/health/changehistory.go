package health

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// FindHistoryStart returns the time since which a live node of site has every shard's changes, or false if that is unknown.
func FindHistoryStart(site *pb.SiteStatus) (time.Time, bool) {
	var siteStart int64
	for _, shard := range site.GetShards() {
		var starts []int64
		for _, node := range site.GetNodes() {
			if node.Alive && node.HistoryStartUnixMs != 0 && slices.Contains(shard.Voters, node.Id) {
				starts = append(starts, node.HistoryStartUnixMs)
			}
		}
		if len(starts) == 0 {
			return time.Time{}, false
		}
		siteStart = max(siteStart, slices.Min(starts))
	}
	return time.UnixMilli(siteStart), siteStart != 0
}
