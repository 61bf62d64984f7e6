// Package tasks runs the background work of a primary site as ordinary calls of each node's gateway.
//
// A task keeps nothing durable outside the rows that it commits. Several nodes may run the same step
// at once, so each commit must be conditional on what it has read. Commits have reserved transaction IDs, so a
// forced failover rolls them back without a reconciliation entry. A task makes no call unless the catalog needs it.
package tasks

import (
	"sync/atomic"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/retention"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

// Stats holds the counters and gauges of a node's tasks. Any goroutine may read them.
type Stats struct {
	ExpiredRowCount atomic.Uint64
	// ExpiryDelayNanoseconds is how long the oldest unfinished pass over a shard of this node has been due.
	ExpiryDelayNanoseconds atomic.Int64
	// UnconfirmedNanoseconds is retention.Reading.GetUnconfirmedTime while a TTL counts from a JSON time, and otherwise zero.
	UnconfirmedNanoseconds atomic.Int64
}

// Runner is the actor that drives a node's tasks. It shares the loop of the gateway.
type Runner struct {
	Stats Stats

	env     actor.Env
	self    kv.NodeID
	gateway *gateway.Gateway
	site    *wire.SiteState
	// primaryClock follows the samples or, in a standby, the cut. It outlasts a promotion.
	primaryClock retention.ObservedClock
	// The tasks belong to one role and timeline. They are replaced after a change, and their calls get no response.
	clock  *clockTask
	expiry *expiryTask
	index  *indexTask
}

// NewRunner returns the Runner of the node self, whose gateway is target.
func NewRunner(env actor.Env, self kv.NodeID, target *gateway.Gateway) *Runner {
	return &Runner{env: env, self: self, gateway: target}
}

// Receive implements actor.Actor.
func (r *Runner) Receive(_ kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.SiteState:
		r.setSiteState(message)
	case *wire.SiteProgress:
		// This site's own clocks may have dated the commits up to the fork.
		if mode := r.site.GetMode(); mode.GetRole().IsStandby() && message.Timeline == mode.Timeline && message.VisibleCut > mode.ForkTimestamp {
			r.primaryClock.Observe(message.VisibleWallTime, r.env.Now())
		}
	}
}

func (r *Runner) setSiteState(site *wire.SiteState) {
	previous := r.site
	r.site = site
	if previous == nil || site.Mode.GetRole() != previous.Mode.GetRole() || site.GetClientTimeline() != previous.GetClientTimeline() {
		if site.Mode.GetRole() == wire.Role_ROLE_STANDBY && site.Mode.Timeline != previous.GetMode().GetTimeline() {
			// The site follows a new primary.
			r.primaryClock = retention.ObservedClock{}
		}
		// The next wall time can have any age.
		r.primaryClock.Observe(0, r.env.Now())
		r.clock = &clockTask{Runner: r}
		r.expiry = &expiryTask{Runner: r, passes: map[passKey]*expiryPass{}}
		r.index = &indexTask{Runner: r, steps: map[indexStepKey]*indexStep{}}
		r.Stats.ExpiryDelayNanoseconds.Store(0)
		r.Stats.UnconfirmedNanoseconds.Store(0)
	}
}

// Tick implements actor.Actor.
func (r *Runner) Tick() {
	if r.site != nil && r.site.Allows(version.V6) {
		r.clock.advance()
		r.expiry.advance()
		r.index.advance()
	}
}

// Flush implements actor.Actor.
func (*Runner) Flush() {}

// call submits an internal request, which may use system keys and is subject to the lag limit.
func (r *Runner) call(request *pb.Request, done func(*pb.Response)) {
	r.startCall(func(sink gateway.Sink) *gateway.Call {
		return r.gateway.NewCall(request, sink, gateway.CallOptions{Internal: true})
	}, done)
}

func (r *Runner) startCall(newCall func(gateway.Sink) *gateway.Call, done func(*pb.Response)) {
	clock := r.clock
	r.gateway.StartInternalCall(newCall, func(response *pb.Response) {
		if clock == r.clock {
			done(response)
		}
	})
}

// newReadPoint selects the latest state of the tasks' timeline.
func (r *Runner) newReadPoint() *pb.ReadPoint {
	return &pb.ReadPoint{Timeline: r.site.GetClientTimeline()}
}

// newCommit returns a commit without contents for the reads at readPoint.
func (r *Runner) newCommit(readPoint *pb.ReadPoint) *pb.CommitRequest {
	id := kv.NewReservedTxnID(kv.Timestamp(readPoint.Timestamp).Epoch(), uint32(r.env.Random()))
	return &pb.CommitRequest{TransactionId: id.Append(nil), ReadPoint: readPoint}
}

// mayWrite reports whether a task may start a batch of rows. While deletions are recorded, each deleted or read key would block `reconcile apply`.
func (r *Runner) mayWrite() bool {
	return r.site.GetTombstoneState() != wire.Timeline_RECORDING && r.site.ReadOnlyCause == wire.ReadOnlyCause_READ_ONLY_NONE &&
		r.gateway.HasBackgroundCapacity() && r.gateway.IsServingPrimary()
}

// decodeCatalog takes a catalog row, which the shard's leader has decoded too.
func decodeCatalog(row *pb.Value) *catalog.Catalog {
	decoded, err := catalog.Decode(row.Value)
	if err != nil {
		panic(err)
	}
	return decoded
}
