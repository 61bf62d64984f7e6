package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// services has the parts of a gateway that operations use. None of them refers to the Gateway.
type services struct {
	env   actor.Env
	stats Stats
	siteView

	epochs      *epochFetcher
	router      *router
	coordinator *coordinator
	admission   *admissionControl
	lease       readLease
	requests    requestTable
	calls       *callTable
	timestamps  timestampSource

	abortRecords abortRecordLimiter

	// boundReadShards has the shards of the bound reads that wait for the next fetch.
	boundReadShards planning.ShardSet
	// lagWaiters has the commits that wait for the lag to fall, and the snapshots that wait for the standby.
	lagWaiters list[Call]
	// standbyWaiters has the calls whose response waits for the standby (D1).
	standbyWaiters list[Call]
	// catalog caches the result of GetCatalog.
	catalog *catalog.Catalog
	// proofWaiters has the calls with a finalError.
	proofWaiters timeoutQueue[Call]
	sequences    sequenceGenerator
}

func newServices(env actor.Env, config Config, bypass *ReadBypass) *services {
	s := &services{
		env:      env,
		siteView: siteView{node: config.NodeID},
		epochs:   newEpochFetcher(env, config.NodeID),
		router:   &router{env: env, self: config.NodeID, routes: make([]route, config.ShardCount)},
	}
	s.coordinator, s.admission = newCoordinator(env, s.router, &s.stats), newAdmissionControl(env, config, &s.stats)
	// A random starting value keeps answers to an earlier process from matching.
	s.requests = requestTable{router: s.router, view: &s.siteView, byID: make(map[uint64]*shardRequest), lastID: env.Random()}
	s.proofWaiters.timeout = timing.LeaseWaitTimeout
	s.sequences = sequenceGenerator{env: env, node: config.NodeID}
	s.abortRecords = abortRecordLimiter{view: &s.siteView, routes: s.router.routes, workerMemoryBytes: config.WorkerMemoryBytes}
	s.calls = newCallTable(env, config, &s.stats, &s.requests)
	s.calls.waitForStandby = s.waitForStandby
	s.timestamps = timestampSource{view: &s.siteView, epochs: s.epochs, bypass: bypass, calls: s.calls, resume: s.resumeCall, cut: cutClock{env: env, lagLimit: config.LagLimit}}
	return s
}

func (s *services) resumeCall(call *Call) { call.operation.resume(s, call) }

// newReadPoint returns the read point for call's response.
func (s *services) newReadPoint(call *Call) *pb.ReadPoint {
	point := &pb.ReadPoint{
		Timestamp: uint64(call.timestamp),
		Timeline:  s.clientTimeline,
		Standby:   call.readPoint.GetStandby(),
		Pinned:    call.readPoint.GetPinned(),
		PinId:     call.readPoint.GetPinId(),

		LockPriority: call.readPoint.GetLockPriority(),
	}
	if call.readPoint.GetTimestamp() != 0 {
		// The snapshot may precede a continuation.
		point.Timeline = call.readPoint.Timeline
	}
	if call.bindingCheck == nil {
		point.Binding = getBinding(call.readPoint)
	}
	if point.Standby && call.cutWallTime != 0 {
		point.AgeMs = max(uint64(s.timestamps.cut.getAge(call.cutWallTime).Milliseconds()), call.readPoint.AgeMs)
	}
	return point
}

func (s *services) newTxnID(epoch kv.Epoch) kv.TxnID {
	return kv.NewTxnID(epoch, uint16(s.node), s.env.Random())
}
