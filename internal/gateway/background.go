package gateway

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// backgroundLagPercent is the share of the lag limit at which background tasks pause. Clients have the rest, up to refusalPercent.
const backgroundLagPercent = 30

// IsServingPrimary reports whether the gateway accepts calls for the primary.
func (g *Gateway) IsServingPrimary() bool { return g.isServingPrimary() }

// IsLocalLeader reports whether this node is the last known leader of shard. Two nodes may both believe so.
func (g *Gateway) IsLocalLeader(shard kv.ShardID) bool {
	route := &g.router.routes[shard]
	return route.isActive && route.leader == g.config.NodeID
}

// HasBackgroundCapacity reports whether neither the node's load nor the standby's lag is near a refusal of clients' calls.
func (g *Gateway) HasBackgroundCapacity() bool {
	lag := &g.admission.lag
	return g.calls.overload.hasSpareCapacity() && lag.isWithin(lag.limit*backgroundLagPercent/100, g.env.Now())
}

// GetSiteTime returns the median of this node's and the control replicas' wall clocks.
func (g *Gateway) GetSiteTime() time.Time {
	clock := &g.epochs.clock
	return time.Unix(0, wire.ClampWallTime(g.env.WallTime(), g.env.Now(), clock.minOrigin, clock.maxOrigin))
}
