package gateway

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// A Get requests all of its advisory locks at once. If a leader refuses one because
// of an older owner, or wounds it, the Get yields all of them, queues for that key alone,
// and after the grant requests all again. It keeps its age, and the oldest owner never
// yields, so none starves. See locks.Advisory and journal/hot-rows.md.

const (
	maxLockRangeCount = 16
	// maxLockHoldMs is the lifetime of a snapshot, beyond which the owner cannot commit.
	maxLockHoldMs = uint32(timing.SnapshotLifetime / time.Millisecond)
)

type lockPhase uint8

const (
	// lockPhaseDone also stands for a Get without locks.
	lockPhaseDone lockPhase = iota
	lockPhaseRequesting
	lockPhaseQueued
	lockPhaseRenewing
)

// lockState is the progress of a Get's advisory locks.
type lockState struct {
	owner, priority uint64
	keyCount        int
	timeout         time.Duration
	phase           lockPhase
	phaseStart      time.Duration
	holdMs          uint32
	relay           *pb.RelayAddress
	// grantTimestamp is at or above the commits of the previous owners of all granted locks.
	grantTimestamp kv.Timestamp
	// previousPoint is pb.GetRequest.PreviousReadPoint, and readKeyCount counts the values that grants have returned at it.
	previousPoint *pb.ReadPoint
	readKeyCount  int
	// renewalLink is in callTable.lockRenewals while the Get requests several locks.
	renewalLink link[Call]
}

func newLockState(request *pb.GetRequest) lockState {
	if request.LockOwner == 0 {
		return lockState{}
	}
	maxWait := min(cmp.Or(time.Duration(request.MaxLockWaitMs)*time.Millisecond, timing.MaxLockWait), timing.MaxLockWait)
	return lockState{
		owner: request.LockOwner, priority: request.LockPriority, holdMs: min(request.LockHoldMs, maxLockHoldMs), relay: request.Relay,
		keyCount: len(request.Keys) - int(request.UnlockedKeyCount), timeout: kv.ComputeLockTimeout(maxWait), previousPoint: request.PreviousReadPoint,
	}
}

// planLockRanges adds the shards of request's lock ranges to shards.
func (p planner) planLockRanges(shards planning.ShardSet, request *pb.GetRequest) (planning.ShardSet, []planning.ShardRange, *pb.Error) {
	switch count := len(request.LockRanges); {
	case count > maxLockRangeCount:
		return nil, nil, newError(pb.Error_LIMIT_EXCEEDED, "lock_ranges has %d elements, and the limit is %d", count, maxLockRangeCount)
	case count > 0 && request.LockOwner == 0:
		return nil, nil, newError(pb.Error_INVALID_ARGUMENT, "lock_ranges is set without lock_owner")
	}
	if request.LockOwner != 0 {
		for _, key := range request.Keys {
			// A leader would take such a key for a range, beyond maxLockRangeCount.
			if _, isRange := kv.DecodeRangeLock(key); isRange {
				return nil, nil, newKeyError(pb.Error_PERMISSION_DENIED, key, "keys that start with %q are reserved", kv.SystemKeyPrefix)
			}
		}
	}
	return p.PlanRanges(shards, deleteFromCopy(p.reduceToScope(request.LockRanges), p.isReadOnlyRange))
}

// selectLockedKeys leaves the keys for which isReadOnly holds unlocked, so that a reader delays none of their writers.
// A refusal would fail transactions, because a client locks what it has read once it has conflicted.
func (get *getOperation) selectLockedKeys(isReadOnly func(key []byte) bool) {
	for index := range get.parts {
		part := &get.parts[index]
		requested := part.keys[:len(part.keys)-part.unlockedKeyCount]
		part.lockedKeys = deleteFromCopy(requested, isReadOnly)
		part.unlockedKeyCount = len(part.keys) - len(part.lockedKeys)
		get.lock.keyCount -= len(requested) - len(part.lockedKeys)
	}
}

// deleteFromCopy is slices.DeleteFunc for a slice that must not be modified. It copies only if it deletes.
func deleteFromCopy[Element any](elements []Element, isDeleted func(Element) bool) []Element {
	if !slices.ContainsFunc(elements, isDeleted) {
		return elements
	}
	return slices.DeleteFunc(slices.Clone(elements), isDeleted)
}

func (get *getOperation) addRangeLocks(ranges []planning.ShardRange, shards planning.ShardSet) {
	for _, planned := range ranges {
		name := kv.EncodeRangeLock(kv.Range{Start: planned.Bounds.Start, End: planned.Bounds.End})
		for shard := planned.FirstShard; shard < planned.EndShard; shard++ {
			part := &get.parts[shards.FindIndex(shard)]
			part.rangeLocks = append(part.rangeLocks, name)
			get.lock.keyCount++
		}
	}
}

func (lock *lockState) setPhase(calls *callTable, call *Call, phase lockPhase) {
	lock.phase, lock.phaseStart = phase, calls.env.Now()
	if lock.keyCount > 1 && (phase == lockPhaseRequesting || phase == lockPhaseRenewing) {
		calls.woundable[lock.owner] = call
		calls.lockRenewals.schedule(&lock.renewalLink, call, lock.phaseStart)
		return
	}
	if lock.renewalLink.unlink(); calls.woundable[lock.owner] == call {
		delete(calls.woundable, lock.owner)
	}
}

// renewGrantedLocks keeps the locks that a Get has from expiring while it waits for those of another shard.
func (g *Gateway) renewGrantedLocks() {
	renewals, now := &g.calls.lockRenewals, g.env.Now()
	for call := renewals.popExpired(now); call != nil; call = renewals.popExpired(now) {
		get := call.operation.(*getOperation)
		for index := range get.parts {
			if request := &call.requests[index]; !request.isPending() && len(get.parts[index].listLockedKeys()) > 0 {
				g.router.sendToLeader(request.shard, &wire.Lock{Shard: uint32(request.shard), Owner: get.lock.owner, IsRenewal: true})
			}
		}
		renewals.schedule(&get.lock.renewalLink, call, now)
	}
}

// requestLocks requests the locks of all parts. A bound read locks and reads in one exchange.
func (get *getOperation) requestLocks(s *services, call *Call, phase lockPhase) {
	lock := &get.lock
	readsAtPreviousPoint := get.mayKeepPreviousPoint(s, call) && s.calls.fanOut.tryReserveLockWithRead(call)
	get.discardGrantedValues()
	lock.setPhase(s.calls, call, phase)
	lock.priority = cmp.Or(lock.priority, uint64(s.epochs.newest.Timestamp()))
	for index := range get.parts {
		request, keys := &call.requests[index], get.parts[index].listLockedKeys()
		var read *wire.Read
		switch {
		case get.isBound:
			read = get.newBoundRead(s, call)
			s.requests.registerRead(request, read)
		case readsAtPreviousPoint:
			call.timestamp, read = kv.Timestamp(lock.previousPoint.Timestamp), &wire.Read{Keys: keys, ByteLimit: get.reserveFirstRound(s, call)}
			s.requests.registerRead(request, read)
		case len(keys) > 0:
			s.requests.registerRequest(request)
		default:
			continue
		}
		message := lock.newMessage(s, request, keys)
		message.Read, message.HoldsLocks, message.Relay = read, lock.keyCount > 1, lock.relay
		s.router.startExchange(&request.exchange, message)
	}
}

// mayKeepPreviousPoint reports whether the first lock requests may also read at the transaction's previous timestamp (T4).
func (get *getOperation) mayKeepPreviousPoint(s *services, call *Call) bool {
	point := get.lock.previousPoint
	isValid := point.GetTimestamp() != 0 && point.Timeline == s.clientTimeline && kv.Timestamp(point.Timestamp).Epoch() <= s.epochs.newest
	isFirstRequest := get.lock.phase == lockPhaseDone && call.readPoint.GetTimestamp() == 0
	return isValid && isFirstRequest && !get.isBound &&
		!slices.ContainsFunc(get.parts, func(part getPart) bool { return part.unlockedKeyCount+len(part.rangeLocks) > 0 })
}

func (get *getOperation) discardGrantedValues() {
	get.lock.readKeyCount = 0
	for index := range get.parts {
		get.parts[index].values = nil
	}
}

// newMessage returns the message for request, which has its ID.
func (lock *lockState) newMessage(s *services, request *shardRequest, keys [][]byte) *wire.Lock {
	remaining := request.call.arrivalTime + lock.timeout - s.env.Now()
	return &wire.Lock{
		Shard: uint32(request.shard), RequestId: request.id, Owner: lock.owner, Priority: lock.priority,
		Keys: keys, TimeoutMs: uint32(max(remaining.Milliseconds(), 0)), HoldMs: lock.holdMs, Timeline: s.getTimeline(),
		Caller: request.call.caller.getNameHash(),
	}
}

// handleGrant continues after a Lock without a bound read has succeeded.
func (get *getOperation) handleGrant(s *services, request *shardRequest, grant *wire.ReadResult) {
	lock, call := &get.lock, request.call
	get.parts[request.index].values, lock.readKeyCount = grant.Values, lock.readKeyCount+len(grant.Values)
	if grant.HasPendingWrites && !get.isBound {
		// An epoch from after that vote is almost certainly above the other shards' votes too.
		call.fetch = s.epochs.requestFetch()
	}
	lock.grantTimestamp = max(lock.grantTimestamp, kv.Timestamp(grant.Timestamp))
	switch {
	case call.pendingCount > 0:
	case lock.phase == lockPhaseQueued:
		get.requestLocks(s, call, lockPhaseRequesting)
	case lock.phase == lockPhaseRequesting && lock.keyCount > 1 && s.env.Now()-lock.phaseStart > timing.LockRenewalAge:
		get.requestLocks(s, call, lockPhaseRenewing)
	default:
		lock.setPhase(s.calls, call, lockPhaseDone)
		get.readAfterGrants(s, call)
	}
}

func (get *getOperation) readAfterGrants(s *services, call *Call) {
	lock := &get.lock
	if lock.readKeyCount == lock.keyCount {
		get.collectValues(s, call)
		return
	}
	get.discardGrantedValues()
	if call.readPoint.GetTimestamp() != 0 || lock.grantTimestamp == kv.MaxTimestamp {
		lock.grantTimestamp = 0
		s.timestamps.acquireTimestamp(call)
		return
	}
	// The fetch that began during the wait satisfies T1, and a leader's timestamp has an issued epoch (T4).
	if s.epochs.newest = max(s.epochs.newest, lock.grantTimestamp.Epoch()); s.epochs.isServed(call.fetch) {
		s.timestamps.useFreshEpoch(call, s.epochs.newest)
	} else {
		s.timestamps.epochWaiters.pushBack(&call.waitLink, call)
	}
}

// handleWound makes a Get that still lacks a lock yield, so that the older owner waits for no further lock grant.
func (g *Gateway) handleWound(wound *wire.Wound) {
	call := g.calls.woundable[wound.Owner]
	if call == nil {
		return
	}
	if index := slices.IndexFunc(call.requests, func(request shardRequest) bool { return request.shard == kv.ShardID(wound.Shard) }); index >= 0 {
		call.operation.(*getOperation).handleLockRefusal(g.services, &call.requests[index], wire.Failure_FAILURE_CONFLICT, wound.Key)
	}
}

// handleLockRefusal yields all locks. It then queues for the refused key, unless that queue is full.
func (get *getOperation) handleLockRefusal(s *services, request *shardRequest, failure wire.Failure, key []byte) {
	call := request.call
	for index := range call.requests {
		s.requests.cancelRequest(&call.requests[index])
	}
	if get.lock.phase != lockPhaseQueued && get.lock.keyCount > 1 {
		get.releaseLocks(s, call)
	}
	if failure != wire.Failure_FAILURE_CONFLICT {
		err := convertFailure(failure, key)
		if keys, isRange := kv.DecodeRangeLock(key); isRange {
			err.Key = kv.GetSuccessor(keys.Start)[:max(len(keys.Start), 1)]
		}
		err.LockPriority = get.lock.priority
		s.calls.finishCall(call, err)
		return
	}
	get.lock.setPhase(s.calls, call, lockPhaseQueued)
	s.requests.registerRequest(request)
	s.router.startExchange(&request.exchange, get.lock.newMessage(s, request, [][]byte{key}))
}

// releaseLocks sends each message once, because a lost one costs only the lock's expiry time.
func (get *getOperation) releaseLocks(s *services, call *Call) {
	for index := range get.parts {
		if shard := call.requests[index].shard; len(get.parts[index].listLockedKeys()) > 0 {
			s.router.sendToLeader(shard, &wire.Lock{Shard: uint32(shard), Owner: get.lock.owner, Unlock: true})
		}
	}
}
