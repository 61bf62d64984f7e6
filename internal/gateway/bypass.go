package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

const (
	// A read takes one of the first ringSlotCount slots, which stay in the CPU cache. Under a backlog, it takes one of the others.
	ringSlotCount = 1024
	// A request ID is a sequence number, followed by the index of its slot in slotIndexBits.
	slotIndexBits   = 14
	bypassSlotCount = 1 << slotIndexBits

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
	view atomic.Pointer[bypassView]
	// firstSequence keeps the request IDs apart from the gateway's.
	firstSequence uint64
	// Each read is counted as started, and later as one of the other two.
	startedCount, successCount, fallbackCount atomic.Uint64
	// overflowCount is the number of reads in the slots from ringSlotCount on.
	overflowCount atomic.Int64
	slots         [bypassSlotCount]bypassSlot

	// These belong to the gateway's loop. The overloadLimiter has counted that many successes, and counts that many reads as calls in flight.
	reportedSuccessCount uint64
	reportedReadCount    int
}

// bypassSlot holds one read at a time.
type bypassSlot struct {
	// state is freeSlot, claimedSlot or the request ID of the read in flight. Whoever has claimed the slot owns read.
	state atomic.Uint64
	// origin is the arrival time of the read in flight, with its shard in place of the lowest bits.
	origin atomic.Uint64
	// read is reused after a success, which is its worker's last use of it. After any other end, a worker may still have it.
	read atomic.Pointer[bypassedRead]
}

// These values of bypassSlot.state are not used as request IDs.
const (
	freeSlot = iota
	claimedSlot
)

// bypassView is what a ReadBypass knows of a primary site.
type bypassView struct {
	timeline, clientTimeline uint64
	topology                 *pb.GetTopologyResponse
	// epoch has been issued in timeline.
	epoch atomic.Uint64
	// leaseExpiry is readLease.getExpiry, or the end of an exemption from it. The loop may be too late to close the bypass at that time.
	leaseExpiry atomic.Int64
	// maxReadCount is what the gateway's own calls leave of its limit on calls in flight.
	maxReadCount atomic.Int64
}

// raiseEpoch may lose a race with another call, which costs a commit at most a fetch.
func (v *bypassView) raiseEpoch(epoch kv.Epoch) {
	if uint64(epoch) > v.epoch.Load() {
		v.epoch.Store(uint64(epoch))
	}
}

// bypassedRead has the memory of one read until its result arrives.
type bypassedRead struct {
	read        wire.Read
	keys        [1][]byte
	view        *bypassView
	sink        ReadSink
	caller      *Caller
	arrivalTime time.Duration
	// These are from the client's request.
	id, requestedTimeline uint64
	defersStandbyWait     bool
}

// ReadSink receives the response to a read of one key, whose memory is reused.
type ReadSink interface {
	// Sink gets errors, large values, and the response to a read that the gateway has taken over from the bypass.
	Sink
	// ReplyWithValue runs on the loop of a worker or of the gateway. It must not block, or retain any part of response but the bytes of the value.
	ReplyWithValue(response *pb.Response)
}

// ReplyWithValue implements ReadSink with a copy of response.
func (function SinkFunc) ReplyWithValue(response *pb.Response) { function(response.CloneVT()) }

// bypassResponse is the memory of the argument of ReplyWithValue.
type bypassResponse struct {
	response pb.Response
	get      pb.GetResponse
	point    pb.ReadPoint
	binding  pb.LeaderBinding
}

var bypassResponsePool = sync.Pool{New: func() any { return new(bypassResponse) }}

func newDirectGet(id uint64, keys [][]byte, point *pb.ReadPoint, readsPendingWrites bool) *pb.Request {
	return &pb.Request{Id: id, Get: &pb.GetRequest{
		Keys: keys, ReadPoint: point, BindToLeader: true, Direct: true, ReadPendingWrites: readsPendingWrites,
	}}
}

// isBypassable reports whether request, whose encoding has encodedBytes, is a valid direct read of one key and sets no other field.
func isBypassable(request *pb.Request, encodedBytes int) bool {
	get := request.Get
	if !get.GetDirect() || !get.BindToLeader || len(get.Keys) != 1 || planning.CheckKey(get.Keys[0]) != nil {
		return false
	}
	// Every further field would lengthen the encoding. These all have a tag of one byte.
	const flagBytes, timelineBytes = 2, 9
	getBytes, idBytes := 1+protowire.SizeBytes(len(get.Keys[0]))+2*flagBytes, 0
	if get.ReadPendingWrites {
		getBytes += flagBytes
	}
	if get.DefersStandbyWait {
		getBytes += flagBytes
	}
	if get.ReadPoint != nil {
		getBytes += 1 + protowire.SizeBytes(0)
	}
	if get.ReadPoint.GetTimeline() != 0 {
		getBytes += timelineBytes
	}
	if request.Id != 0 {
		idBytes = 1 + protowire.SizeVarint(request.Id)
	}
	return encodedBytes == idBytes+1+protowire.SizeBytes(getBytes)
}

// PlanRead returns nil if request needs a call. Otherwise the caller must pass the result to StartReads.
// Of options, it uses ArrivalTime, Caller and EncodedBytes. It retains only the bytes of the request's key.
func (b *ReadBypass) PlanRead(request *pb.Request, sink ReadSink, options *CallOptions) *wire.Read {
	view, get, arrivalTime := b.view.Load(), request.Get, options.ArrivalTime
	if view == nil || get == nil || !isBypassable(request, options.measureRequest(request)) || get.ReadPoint.GetTimeline() != 0 && get.ReadPoint.Timeline != view.clientTimeline {
		return nil
	}
	shard := kv.ShardOfKey(get.Keys[0], len(view.topology.ShardLeaders))
	if view.topology.ShardLeaders[shard] != uint32(b.node) || b.getUnsentPercent(options.Caller) >= 100 || int64(arrivalTime) >= view.leaseExpiry.Load() {
		return nil
	}
	slot, requestID := b.acquireSlot(view)
	if slot == nil {
		return nil
	}
	r := slot.read.Load()
	if r == nil {
		r = new(bypassedRead)
		slot.read.Store(r)
	}
	r.keys[0], r.view, r.sink, r.caller, r.arrivalTime = get.Keys[0], view, sink, options.Caller, arrivalTime
	r.id, r.requestedTimeline, r.defersStandbyWait = request.Id, get.ReadPoint.GetTimeline(), get.DefersStandbyWait
	read := &r.read
	read.Shard, read.RequestId, read.Timeline, read.Timestamp = uint32(shard), requestID, view.timeline, uint64(kv.Epoch(view.epoch.Load()).Timestamp())
	read.Keys, read.ReadPendingWrites, read.ByteLimit, read.StrictByteLimit = r.keys[:], get.ReadPendingWrites, maxBypassValueBytes, true
	r.caller.addBypassedReads(1)
	slot.origin.Store(uint64(arrivalTime)&^(kv.MaxShardCount-1) | uint64(shard))
	slot.state.Store(requestID)
	return read
}

// acquireSlot claims a free slot for a new read. It returns nil if there is none, or the read would exceed the limit of view.
func (b *ReadBypass) acquireSlot(view *bypassView) (slot *bypassSlot, requestID uint64) {
	sequence := b.firstSequence + b.startedCount.Add(1)
	prefetch.Value(b.slots[(sequence+1)%ringSlotCount].read.Load())
	if sequence<<slotIndexBits != 0 && int64(b.countReads()) <= view.maxReadCount.Load() {
		for _, index := range [...]uint64{sequence % ringSlotCount, ringSlotCount + sequence%(bypassSlotCount-ringSlotCount)} {
			if slot = &b.slots[index]; slot.state.CompareAndSwap(freeSlot, claimedSlot) {
				if index >= ringSlotCount {
					b.overflowCount.Add(1)
				}
				return slot, sequence<<slotIndexBits | index
			}
		}
	}
	b.fallbackCount.Add(1)
	return nil, 0
}

// releaseSlot frees the claimed slot of requestID.
func (b *ReadBypass) releaseSlot(requestID uint64, caller *Caller) {
	caller.addBypassedReads(-1)
	if b.slots[requestID%bypassSlotCount].state.Store(freeSlot); requestID%bypassSlotCount >= ringSlotCount {
		b.overflowCount.Add(-1)
	}
}

// countReads returns the number of reads in flight, or more if some end meanwhile.
func (b *ReadBypass) countReads() int {
	endedCount := b.successCount.Load() + b.fallbackCount.Load()
	return int(b.startedCount.Load() - endedCount)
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
// Otherwise it has retained nothing of result, and the worker must not use the request any more.
func (b *ReadBypass) FinishRead(result *wire.ReadResult, now time.Duration) bool {
	if len(result.Values) != 1 || result.UnconfirmedTimestamp != 0 {
		return false
	}
	slot := b.claimSlot(result.RequestId)
	if slot == nil {
		return false
	}
	r := slot.read.Load()
	b.successCount.Add(1)
	b.stats.ReadCount.Add(1)
	b.stats.ReadLatency.Record(now-r.arrivalTime, 1)
	r.sendResponse(result)
	r.keys[0], r.sink = nil, nil
	b.releaseSlot(result.RequestId, r.caller)
	return true
}

// claimSlot returns nil unless the read with requestID is in flight.
func (b *ReadBypass) claimSlot(requestID uint64) *bypassSlot {
	if slot := &b.slots[requestID%bypassSlotCount]; requestID > claimedSlot && slot.state.CompareAndSwap(requestID, claimedSlot) {
		return slot
	}
	return nil
}

// removeRead returns nil unless the read with requestID is in flight.
func (b *ReadBypass) removeRead(requestID uint64) (removed *bypassedRead) {
	if slot := b.claimSlot(requestID); slot != nil {
		removed = slot.read.Swap(nil)
		b.fallbackCount.Add(1)
		b.releaseSlot(requestID, removed.caller)
	}
	return removed
}

// readInFlight describes a bypassed read. If that has ended meanwhile, the fields other than requestID may be those of a later one.
type readInFlight struct {
	requestID   uint64
	shard       kv.ShardID
	arrivalTime time.Duration
}

// listReads iterates over the reads in flight.
func (b *ReadBypass) listReads(yield func(readInFlight) bool) {
	if b.countReads() == 0 {
		return
	}
	slotCount := bypassSlotCount
	if b.overflowCount.Load() == 0 {
		slotCount = ringSlotCount
	}
	for index := range slotCount {
		if requestID := b.slots[index].state.Load(); requestID > claimedSlot {
			origin := b.slots[index].origin.Load()
			if !yield(readInFlight{requestID, kv.ShardID(origin % kv.MaxShardCount), time.Duration(origin - origin%kv.MaxShardCount)}) {
				return
			}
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
	m := bypassResponsePool.Get().(*bypassResponse)
	copyBinding(result, &m.binding, &m.get)
	m.point.Timestamp, m.point.Timeline, m.point.Binding = result.Timestamp, r.view.clientTimeline, &m.binding
	m.get.Values, m.get.ReadPoint, m.response.Id, m.response.Get = result.Values, &m.point, r.id, &m.get
	r.sink.ReplyWithValue(&m.response)
	bypassResponsePool.Put(m)
}
