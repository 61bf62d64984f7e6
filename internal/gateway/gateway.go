// Package gateway serves client requests by exchanging messages with shard leaders.
package gateway

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// Config holds a gateway's fixed settings.
type Config struct {
	NodeID       kv.NodeID
	DeploymentID string
	ShardCount   int
	// LagLimit bounds the standby's lag. Zero means 10 s.
	LagLimit time.Duration
	// MaxInFlightCalls and MaxInFlightBytes bound the calls that await a reply. Zero selects a default.
	MaxInFlightCalls, MaxInFlightBytes int
}

// Sink receives the responses of calls.
type Sink interface {
	// Reply runs on the gateway's loop, once per submitted call, and must not block.
	Reply(response *pb.Response)
}

// SinkFunc adapts a function to a Sink.
type SinkFunc func(response *pb.Response)

// Reply implements Sink.
func (function SinkFunc) Reply(response *pb.Response) { function(response) }

// CallOptions describes the origin of a call.
type CallOptions struct {
	// Internal permits writes to system keys, and scans that reach them.
	Internal bool
	// ArrivalTime is when the request reached this node, on the clock of actor.Env.Now. Zero means at Submit.
	ArrivalTime time.Duration
}

// Call is a validated request.
type Call struct{}

// ReplicaDigest is one replica's digest of a snapshot.
type ReplicaDigest struct {
	Shard    kv.ShardID
	Node     kv.NodeID
	Digest   []byte
	RowCount uint64
	// Failure says why there is no digest. It is empty on success.
	Failure string
}

// Gateway is an actor.Actor.
type Gateway struct{ stats Stats }

// New returns a gateway that serves requests once it has received a wire.SiteState.
func New(actor.Env, Config) *Gateway { return &Gateway{} }

// NewCall validates request. Any goroutine may call it.
func (*Gateway) NewCall(*pb.Request, Sink, CallOptions) *Call { return &Call{} }

// Submit starts call. It must run on the loop.
func (*Gateway) Submit(*Call) {}

// CollectDigests asks every replica of this site for its digest of a pinned snapshot. It must run on the loop.
func (*Gateway) CollectDigests(kv.Timestamp, func([]ReplicaDigest)) {}

// HoldCommits leaves the next count cross-shard commits in doubt. It must run on the loop.
func (*Gateway) HoldCommits(int) {}

// GetEpoch returns the newest epoch. Any goroutine may call it.
func (*Gateway) GetEpoch() kv.Epoch { return 0 }

// GetTopologyVersion returns BatchResponse.topology_version. Any goroutine may call it.
func (*Gateway) GetTopologyVersion() uint64 { return 0 }

// GetTopology answers a GetTopologyRequest. Any goroutine may call it.
func (*Gateway) GetTopology() *pb.GetTopologyResponse { return &pb.GetTopologyResponse{} }

// GetStats returns the live counters. Any goroutine may call it.
func (g *Gateway) GetStats() *Stats { return &g.stats }

// Receive implements actor.Actor.
func (*Gateway) Receive(kv.NodeID, wire.Message) {}

// Tick implements actor.Actor.
func (*Gateway) Tick() {}

// Flush implements actor.Actor.
func (*Gateway) Flush() {}
