package gateway

import (
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// The product of these bounds the results that are outside the readBudget.
const (
	bypassSlotCount     = 1024
	maxBypassValueBytes = 16 << 10
)

// ReadBypass serves direct reads (T6) of one key without the gateway's loop: the goroutine that has received
// the request sends it to the worker, and the worker replies to the sink. It handles only successes.
// The gateway takes over every other read as an ordinary call. All methods are safe for concurrent use.
type ReadBypass struct {
	env              actor.Env
	node             kv.NodeID
	epochs           *epochFetcher
	stats            *Stats
	getUnsentPercent func(*Caller) int

	// view is nil while the bypass is closed.
	view   atomic.Pointer[bypassView]
	lastID atomic.Uint64
	// slots is indexed by request ID. Whoever removes a read owns it.
	slots [bypassSlotCount]atomic.Pointer[bypassedRead]
	// completedCount has the successes that the overloadLimiter has not counted yet.
	completedCount atomic.Int64
}

// bypassView is what a ReadBypass knows of a primary site.
type bypassView struct {
	timeline, clientTimeline uint64
	topology                 *pb.GetTopologyResponse
	// epoch has been issued in timeline.
	epoch atomic.Uint64
	// leaseExpiry is readLease.getExpiry, or the end of an exemption from it. The loop may be too late to close the bypass at that time.
	leaseExpiry atomic.Int64
}

// raiseEpoch may lose a race with another call, which costs a commit at most a fetch.
func (v *bypassView) raiseEpoch(epoch kv.Epoch) {
	if uint64(epoch) > v.epoch.Load() {
		v.epoch.Store(uint64(epoch))
	}
}

// bypassedRead has all the memory of one read.
type bypassedRead struct {
	read        wire.Read
	view        *bypassView
	sink        Sink
	caller      *Caller
	arrivalTime time.Duration

	response pb.Response
	get      pb.GetResponse
	// point is as requested, until the result arrives.
	point   pb.ReadPoint
	binding pb.LeaderBinding
}

func newDirectGet(id uint64, keys [][]byte, point *pb.ReadPoint, readsPendingWrites bool) *pb.Request {
	return &pb.Request{Id: id, Get: &pb.GetRequest{
		Keys: keys, ReadPoint: point, BindToLeader: true, Direct: true, ReadPendingWrites: readsPendingWrites,
	}}
}

// isBypassable reports whether request is a valid direct read of one key, and sets no other field.
func isBypassable(request *pb.Request) bool {
	get := request.Get
	if !get.GetDirect() || !get.BindToLeader || len(get.Keys) != 1 || planning.CheckKey(get.Keys[0]) != nil {
		return false
	}
	return get.ReadPoint.SizeVT() == (&pb.ReadPoint{Timeline: get.ReadPoint.GetTimeline()}).SizeVT() &&
		request.SizeVT() == newDirectGet(request.Id, get.Keys, get.ReadPoint, get.ReadPendingWrites).SizeVT()
}

// PlanRead returns nil if request needs a call. Otherwise the caller must pass the result to StartReads, and sink runs on any goroutine.
func (b *ReadBypass) PlanRead(request *pb.Request, sink Sink, caller *Caller, arrivalTime time.Duration) *wire.Read {
	view, get := b.view.Load(), request.Get
	if view == nil || !isBypassable(request) || get.ReadPoint.GetTimeline() != 0 && get.ReadPoint.Timeline != view.clientTimeline {
		return nil
	}
	shard := kv.ShardOfKey(get.Keys[0], len(view.topology.ShardLeaders))
	if view.topology.ShardLeaders[shard] != uint32(b.node) || b.getUnsentPercent(caller) >= 100 || int64(arrivalTime) >= view.leaseExpiry.Load() {
		return nil
	}
	added := &bypassedRead{view: view, sink: sink, caller: caller, arrivalTime: arrivalTime, read: wire.Read{
		Shard: uint32(shard), RequestId: b.lastID.Add(1), Timeline: view.timeline, Timestamp: uint64(kv.Epoch(view.epoch.Load()).Timestamp()),
		Keys: get.Keys, ReadPendingWrites: get.ReadPendingWrites, ByteLimit: maxBypassValueBytes, StrictByteLimit: true,
	}}
	added.response.Id, added.point.Timeline = request.Id, get.ReadPoint.GetTimeline()
	if !b.slots[added.read.RequestId%bypassSlotCount].CompareAndSwap(nil, added) {
		return nil
	}
	return &added.read
}

// StartReads sends reads to the workers, and does not retain the slice. Any goroutine may call it.
func (b *ReadBypass) StartReads(reads []*wire.Read) {
	envelopes, fetch := make([]actor.Envelope, len(reads)), b.epochs.getUnsentFetch()
	for index, read := range reads {
		read.PendingFetch, read.FetchSequence = uint64(fetch), b.epochs.getSequence(fetch)
		envelopes[index] = actor.Envelope{To: b.node, Message: read}
	}
	// If that fetch starts first, the result of the next one covers it.
	b.env.Post(func() { b.epochs.requestAnnouncedFetch() })
	b.env.PostMessages(envelopes)
}

// FinishRead runs on a worker's loop. It returns false if result must be sent to the gateway.
func (b *ReadBypass) FinishRead(result *wire.ReadResult, now time.Duration) bool {
	if len(result.Values) != 1 {
		return false
	}
	r := b.removeRead(result.RequestId)
	if r == nil {
		return false
	}
	b.completedCount.Add(1)
	b.stats.ReadCount.Add(1)
	b.stats.ReadLatency.Record(now-r.arrivalTime, 1)
	r.sendResponse(result)
	return true
}

// removeRead returns nil unless the read with requestID is in flight.
func (b *ReadBypass) removeRead(requestID uint64) *bypassedRead {
	slot := &b.slots[requestID%bypassSlotCount]
	if r := slot.Load(); r != nil && r.read.RequestId == requestID && slot.CompareAndSwap(r, nil) {
		return r
	}
	return nil
}

// listReads iterates over the reads in flight, which may be removed meanwhile.
func (b *ReadBypass) listReads(yield func(*bypassedRead) bool) {
	for index := range b.slots {
		if r := b.slots[index].Load(); r != nil && !yield(r) {
			return
		}
	}
}

// getEpoch returns the highest that a read has returned, or zero.
func (b *ReadBypass) getEpoch() kv.Epoch {
	if view := b.view.Load(); view != nil {
		return kv.Epoch(view.epoch.Load())
	}
	return 0
}

func (r *bypassedRead) sendResponse(result *wire.ReadResult) {
	r.view.raiseEpoch(kv.Timestamp(result.Timestamp).Epoch())
	copyBinding(result, &r.binding, &r.get)
	r.point.Timestamp, r.point.Timeline, r.point.Binding = result.Timestamp, r.view.clientTimeline, &r.binding
	r.get.Values, r.get.ReadPoint, r.response.Get = result.Values, &r.point, &r.get
	r.sink.Reply(&r.response)
}
