package gateway

import (
	"sync"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

// The state of a commit or of a Get of one key is one slot, which a later call reuses if this one has succeeded. No message points into a slot,
// and the gateway holds it only through links, so one without any is unreachable. See journal/request-memory.md.

const (
	maxFreeSlotCount = 8192
	// slotRefillCount is what a SlotCache takes from the gateway at once.
	slotRefillCount = 8
	// A slot is not reused if its commit had more participants or elements than this.
	maxSlotListLength = 32
)

// callSlot has the memory of one call, apart from its messages. A free one still has the state of its last call.
type callSlot struct {
	call Call
	commitState
	// spareGet is nil until the slot has served a Get.
	spareGet          *getOperation
	spareParticipants []participant
	spareElements     []planning.Element
}

type commitState struct {
	commit          commitOperation
	onlyParticipant [1]participant
	point           readPointCopy
}

// readPointCopy holds the read point of a request, whose own memory the decoder reuses.
type readPointCopy struct {
	point   pb.ReadPoint
	binding pb.LeaderBinding
}

// store returns the copy of point, or nil if that is nil.
func (c *readPointCopy) store(point *pb.ReadPoint) *pb.ReadPoint {
	if point == nil {
		return nil
	}
	if copyMessage(&c.point, point); point.Binding != nil {
		c.point.Binding = copyMessage(&c.binding, point.Binding)
	}
	return &c.point
}

// copyMessage makes a shallow copy of source, which nothing may be modifying, and returns target.
func copyMessage[Message any](target, source *Message) *Message {
	*target = *source
	return target
}

// allocateParticipants returns count zero elements.
func (slot *callSlot) allocateParticipants(count int) []participant {
	if count <= len(slot.onlyParticipant) {
		return slot.onlyParticipant[:count]
	}
	slot.spareParticipants = allocateSlice(slot.spareParticipants[:cap(slot.spareParticipants)], count)
	return slot.spareParticipants
}

// allocateGet returns a zero operation.
func (slot *callSlot) allocateGet() *getOperation {
	if slot.spareGet == nil {
		slot.spareGet = new(getOperation)
	} else {
		*slot.spareGet = getOperation{}
	}
	return slot.spareGet
}

// needsSlot reports whether request is a commit, or a Get whose memory may be reused.
func needsSlot(request *pb.Request, options *CallOptions) bool {
	get := request.GetGet()
	return request.GetCommit() != nil || options.Slots != nil && len(get.GetKeys()) == 1 && get.LockOwner == 0
}

// replyFromSlot sends the response to a successful call that has a slot, and keeps the slot unless the sink may retain that response.
func (call *Call) replyFromSlot() {
	get := call.response.Get
	if sink, isReadSink := call.sink.(ReadSink); isReadSink && len(get.GetValues()) == 1 && len(get.Values[0].Value) <= maxBypassValueBytes {
		sink.ReplyWithValue(&call.response)
		return
	}
	if call.sink.Reply(&call.response); call.response.Commit == nil {
		call.slot = nil
	}
}

// isReusable reports whether nothing refers to the slot of a finished call.
func (slot *callSlot) isReusable() bool {
	call, t := &slot.call, &slot.commit.transaction
	isLinked := call.waitLink.getList() != nil || call.timeoutLink.getList() != nil || t.link.getList() != nil || t.epochLink.getList() != nil
	return !isLinked && t.waiters.Len() == 0 && call.pendingCount == 0 && call.bindingCheck == nil &&
		slot.commit.expansion == nil && max(len(t.participants), len(t.elements)) <= maxSlotListLength
}

// dropMessages keeps a free slot from retaining a request or a stream.
func (slot *callSlot) dropMessages() {
	slot.call.sink, slot.commit.prepares = nil, nil
	if get, isGet := slot.call.operation.(*getOperation); isGet {
		get.inline.parts[0], get.inline.values[0], get.inline.requests[0].message, get.response.Voters = getPart{}, nil, nil, nil
	}
	for index := range slot.commit.transaction.participants {
		slot.commit.transaction.participants[index].message = nil
	}
}

func (slot *callSlot) reset() {
	if _, isGet := slot.call.operation.(*getOperation); !isGet {
		slot.commitState = commitState{}
	}
	slot.call = Call{}
	clear(slot.spareParticipants)
	slot.spareParticipants, slot.spareElements = slot.spareParticipants[:0], slot.spareElements[:0]
}

// SlotCache supplies one goroutine's calls with reused memory. The zero value is empty.
type SlotCache struct {
	// Arena has the memory of their prepares. The owner resets it for each message.
	Arena planning.Arena

	slots [slotRefillCount]*callSlot
	count int
}

// slotPool passes the slots of successful calls from the gateway's loop to the SlotCaches.
type slotPool struct {
	// finished belongs to the loop. Its calls have been answered since the last Flush.
	finished []*callSlot

	mutex sync.Mutex
	free  []*callSlot
}

// takeSlot returns a free slot. Without a cache, the slot is new and will not be reused.
func (pool *slotPool) takeSlot(cache *SlotCache) *callSlot {
	if cache == nil {
		return new(callSlot)
	}
	if cache.count == 0 {
		pool.refillCache(cache)
	}
	var slot *callSlot
	if cache.count == 0 {
		slot = new(callSlot)
	} else {
		cache.count--
		slot, cache.slots[cache.count] = cache.slots[cache.count], nil
		// This is the first write to most of the slot since the previous reset, so the gateway's loop is spared it.
		slot.reset()
	}
	if cache.count > 0 {
		prefetch.Value(cache.slots[cache.count-1])
	}
	slot.call.slot = slot
	return slot
}

func (pool *slotPool) refillCache(cache *SlotCache) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	remainingCount := max(len(pool.free)-slotRefillCount, 0)
	cache.count = copy(cache.slots[:], pool.free[remainingCount:])
	clear(pool.free[remainingCount:])
	pool.free = pool.free[:remainingCount]
}

// releaseFinished runs between two events, when no function is working on a slot.
func (pool *slotPool) releaseFinished() {
	if len(pool.finished) == 0 {
		return
	}
	reusable := pool.finished[:0]
	for _, slot := range pool.finished {
		if slot.isReusable() {
			slot.dropMessages()
			reusable = append(reusable, slot)
		}
	}
	pool.mutex.Lock()
	pool.free = append(pool.free, reusable[:min(len(reusable), maxFreeSlotCount-len(pool.free))]...)
	pool.mutex.Unlock()
	clear(pool.finished)
	pool.finished = pool.finished[:0]
}
