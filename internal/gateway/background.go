package gateway

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/retention"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// backgroundLagPercent is the share of the lag limit at which background tasks pause. Clients have the rest, up to refusalPercent.
	backgroundLagPercent = 30
	// maxExpiryPageBytes bounds the keys of one page of an expiry scan.
	maxExpiryPageBytes = 64 << 10
)

// IsServingPrimary reports whether the gateway accepts calls for the primary.
func (g *Gateway) IsServingPrimary() bool { return g.isServingPrimary() }

// IsLocalLeader reports whether this node is the last known leader of shard. Two nodes may both believe so.
func (g *Gateway) IsLocalLeader(shard kv.ShardID) bool {
	route := &g.router.routes[shard]
	return route.isActive && route.leader == g.config.NodeID
}

// HasBackgroundCapacity reports whether neither the node's load, the standby's lag nor the commit archive is near a refusal of clients' calls.
func (g *Gateway) HasBackgroundCapacity() bool {
	load, lag := &g.calls.overload, &g.admission.lag
	hasSpareCapacity := load.slowIntervalCount < slowIntervalLimit && load.callCount < load.callLimit/2 && load.byteCount < load.maxByteCount
	return hasSpareCapacity && lag.isWithin(lag.limit*backgroundLagPercent/100, g.env.Now()) && g.HasArchiveSpace()
}

// HasArchiveSpace reports whether the commit archive has space. The gateway does not check that for a reserved transaction ID.
func (g *Gateway) HasArchiveSpace() bool { return g.admission.checkFullArchive() == nil }

// GetSiteTime compares this node's and the control replicas' wall clocks.
func (g *Gateway) GetSiteTime() retention.SiteTime {
	own, now := g.env.WallTime().UnixNano(), int64(g.env.Now())
	lows, highs := append(make([]int64, 0, 8), own), append(make([]int64, 0, 8), own)
	for _, offset := range g.epochs.clock.offsets {
		lows, highs = append(lows, offset.low+now), append(highs, offset.high+now)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return retention.SiteTime{Min: lows[(len(lows)-1)/2], Max: highs[len(highs)/2], ClockCount: len(lows)}
}

// NewExpiryScan is NewCall for an internal scan of one shard that returns only the keys of the rows that filter selects.
// A page may be empty although it is not the last.
func (g *Gateway) NewExpiryScan(request *pb.ScanRequest, filter *wire.ExpiryFilter, sink Sink) *Call {
	call := g.NewCall(&pb.Request{Scan: request}, sink, CallOptions{Internal: true})
	if scan, isPlanned := call.operation.(*scanOperation); isPlanned {
		call.operation = &expiryScanOperation{wire.Read{Range: scan.bounds, RowLimit: uint32(scan.rowLimit), ByteLimit: maxExpiryPageBytes, Expiry: filter}}
	}
	return call
}

// expiryScanOperation serves NewExpiryScan.
type expiryScanOperation struct{ read wire.Read }

func (*expiryScanOperation) start(s *services, call *Call) { s.timestamps.acquireTimestamp(call) }

func (scan *expiryScanOperation) resume(s *services, call *Call) {
	s.requests.startRead(&call.requests[0], &scan.read)
}

func (*expiryScanOperation) handleResult(s *services, request *shardRequest, result *wire.ReadResult) {
	call := request.call
	call.response.Scan = &pb.ScanResponse{Rows: result.Rows, NextKey: result.NextKey, ReadPoint: s.newReadPoint(call)}
	s.calls.finishCall(call, nil)
}

// StartInternalCall submits the result of newCall for an actor on the gateway's loop, and later passes the response to done there.
func (g *Gateway) StartInternalCall(newCall func(Sink) *Call, done func(*pb.Response)) {
	// The gateway may not be called from within Reply.
	sink := SinkFunc(func(response *pb.Response) { g.env.Post(func() { done(response) }) })
	// Planning thousands of rows would delay the clients' requests on this loop.
	var call *Call
	g.env.Go(func() { call = newCall(sink) }, func() { g.Submit(call) })
}
