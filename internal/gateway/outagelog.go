package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// failReadsOfLoggedShards ends the standby reads that wait for a shard whose rows are below the cut. They would hold their memory until the timeout.
func (g *Gateway) failReadsOfLoggedShards() {
	for _, log := range g.site.GetOutageLogs() {
		var requestIDs []uint64
		for node := range g.router.routes[log.Shard].exchanges.All {
			if read, isRead := node.Value.owner.message.(*wire.Read); isRead && !read.Pinned {
				requestIDs = append(requestIDs, read.RequestId)
			}
		}
		for _, id := range requestIDs {
			if request := g.requests.byID[id]; request != nil {
				g.calls.abandonCall(request.call, newError(pb.Error_UNAVAILABLE,
					"the standby's replica of shard %d is down or catching up (nodes %v); read from the primary", log.Shard, g.site.Shards[log.Shard].Nodes))
			}
		}
	}
}
