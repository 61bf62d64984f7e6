package gateway

import (
	"cmp"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// maxGetResponseBytes ends a GetResponse after a prefix of the keys.
const maxGetResponseBytes = 32 << 20

// getOperation serves Get. With a lock owner it first takes the advisory locks.
type getOperation struct {
	// parts is parallel to Call.requests.
	parts []getPart
	// partOfKey has an index into parts for each requested key.
	partOfKey []uint16
	lock      lockState
	isUnlock  bool
	// isBound lets the leader of the only part raise the timestamp, and return binding (T5).
	isBound, readsPendingWrites bool
	binding                     *pb.LeaderBinding
	// isDirect leaves the confirmation of the leader's term to the client (T6).
	isDirect bool
	// fetchSequence numbers the fetch that announced the bound read.
	fetchSequence uint64
	// values holds the answered prefix of the requested keys, and byteCount its size.
	values    []*pb.Value
	byteCount int
	// receivedBytes is the size of all values that shards have returned.
	receivedBytes int
	response      pb.GetResponse
	// inline saves the allocations of a Get of one key.
	inline struct {
		parts     [1]getPart
		partOfKey [1]uint16
		requests  [1]shardRequest
		values    [1]*pb.Value
		point     readPointCopy
	}
}

// getPart is one shard's share of a Get.
type getPart struct {
	// keys have not been read yet. values have been read, and not yet moved to the response.
	keys   [][]byte
	values []*pb.Value
	// lockedKeys has all of the part's keys but unlockedKeyCount.
	lockedKeys       [][]byte
	unlockedKeyCount int
	// rangeLocks are locked beside the keys.
	rangeLocks [][]byte
	// nextBytes is the size of the value of keys[0], or zero if it is unknown.
	nextBytes int
}

func (part *getPart) listLockedKeys() [][]byte {
	return append(slices.Clip(part.lockedKeys), part.rangeLocks...)
}

func (p planner) planGet(call *Call, request *pb.GetRequest) *pb.Error {
	byteCount := 0
	for _, key := range request.Keys {
		if err := planning.CheckKey(key); err != nil {
			return err
		}
		byteCount += len(key)
	}
	if err := planning.CheckRequestSize(len(request.Keys), byteCount); err != nil {
		return err
	}
	if request.Unlock && request.LockOwner == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "unlock is set without lock_owner")
	}
	if int64(request.UnlockedKeyCount) > int64(len(request.Keys)) {
		return newError(pb.Error_INVALID_ARGUMENT, "unlocked_key_count is %d, and the request has %d keys", request.UnlockedKeyCount, len(request.Keys))
	}
	if request.LockOwner != 0 && request.ReadPoint.GetStandby() {
		return newError(pb.Error_INVALID_ARGUMENT, "lock_owner cannot be used with read_point.standby")
	}
	var get *getOperation
	if call.slot != nil {
		get = call.slot.allocateGet()
	} else {
		get = new(getOperation)
	}
	get.lock, get.isUnlock = newLockState(request), request.Unlock
	get.partOfKey = allocateSlice(get.inline.partOfKey[:], len(request.Keys))
	shards, ranges, err := p.planLockRanges(make(planning.ShardSet, 0, 8), request)
	if err != nil {
		return err
	}
	for _, key := range request.Keys {
		shards = shards.AddShard(kv.ShardOfKey(key, p.ShardCount))
	}
	get.parts = allocateSlice(get.inline.parts[:], len(shards))
	get.addRangeLocks(ranges, shards)
	if len(shards) == 1 {
		point := request.ReadPoint
		get.parts[0].keys = slices.Clone(request.Keys)
		get.isBound = request.BindToLeader && point.GetTimestamp() == 0 && !point.GetStandby() && !request.Unlock && len(ranges) == 0
		get.readsPendingWrites, get.isDirect = request.ReadPendingWrites, get.isBound && request.Direct
	} else {
		for keyIndex, key := range request.Keys {
			index := shards.FindIndex(kv.ShardOfKey(key, p.ShardCount))
			get.partOfKey[keyIndex], get.parts[index].keys = uint16(index), append(get.parts[index].keys, key)
		}
	}
	for _, index := range get.partOfKey[len(request.Keys)-int(request.UnlockedKeyCount):] {
		get.parts[index].unlockedKeyCount++
	}
	if request.LockOwner != 0 {
		get.selectLockedKeys(p.isReadOnlyKey)
		call.keyBuckets.addKeys(request.Keys)
	}
	call.requests = get.inline.requests[:]
	call.allocateRequests(shards)
	call.operation, call.readPoint, call.priority = get, get.inline.point.store(request.ReadPoint), getReadPriority(request.ReadPoint)
	if request.Unlock {
		call.priority = recoveryWork
		return nil
	}
	if request.UnlockedKeyCount > 0 || request.LockPriority != 0 {
		call.priority = continuingWork
	}
	call.fanOut = get.measureFanOut()
	return nil
}

// measureFanOut covers the Get's messages, without the keys that Call.byteCount covers.
func (get *getOperation) measureFanOut() fanOutReservation {
	class, messageBytes, readCount := fanOutClassRead, 0, 0
	if get.lock.keyCount > 0 {
		class = fanOutClassLock
	}
	for index := range get.parts {
		part := &get.parts[index]
		if messageBytes += shardRequestBytes; len(part.keys) > 0 {
			readCount++
		}
		for _, name := range part.rangeLocks {
			messageBytes += len(name) + rangeLockCopyBytes
		}
	}
	return newFanOutReservation(class, messageBytes, readCount)
}

func (get *getOperation) start(s *services, call *Call) {
	switch {
	case get.isUnlock:
		get.releaseLocks(s, call)
		call.response.Get = &pb.GetResponse{}
		s.calls.finishCall(call, nil)
	case get.isDirect && s.epochs.allowsDirectReads() && call.arrivalTime < s.admission.getExemptionEnd() && s.router.isLeader(call.requests[0].shard):
		get.startDirectRead(s, call)
	case get.isBound:
		get.isDirect, s.boundReadShards = false, s.boundReadShards.AddShard(call.requests[0].shard)
		s.timestamps.awaitFreshEpoch(call)
	case get.lock.keyCount > 0:
		call.fetch = s.epochs.requestFetch()
		get.requestLocks(s, call, lockPhaseRequesting)
	default:
		s.timestamps.acquireTimestamp(call)
	}
}

// startBoundRead follows the fetch that announced the read.
func (get *getOperation) startBoundRead(s *services, call *Call) {
	if get.fetchSequence = s.epochs.getSequence(call.fetch); get.lock.keyCount > 0 {
		get.requestLocks(s, call, lockPhaseRequesting)
	} else {
		s.requests.startRead(&call.requests[0], get.newBoundRead(s, call))
	}
}

func (get *getOperation) newBoundRead(s *services, call *Call) *wire.Read {
	read := &wire.Read{
		Keys: get.parts[0].keys, ByteLimit: get.reserveFirstRound(s, call), FetchSequence: get.fetchSequence, ReadPendingWrites: get.readsPendingWrites,
	}
	if get.isDirect {
		read.PendingFetch = uint64(call.fetch)
	}
	return read
}

// reserveFirstRound returns the byte limit of each part. A bound read that requests its locks again repeats it.
func (get *getOperation) reserveFirstRound(s *services, call *Call) uint32 {
	s.calls.reads.release(&call.reservation)
	return uint32(s.calls.reads.reserveFirstRound(&call.reservation, len(get.parts), len(get.partOfKey)/len(get.parts)+1, maxPageBytes/len(get.parts)))
}

func (get *getOperation) resume(s *services, call *Call) {
	if get.isBound {
		get.startBoundRead(s, call)
		return
	}
	if call.fanOut.class == fanOutClassLock && len(get.partOfKey) > 0 || call.fanOut.class == fanOutClassLockWithRead {
		call.fanOut.class = fanOutClassOwnerRead
		s.admitFanOut(call)
		return
	}
	call.timestamp = max(call.timestamp, get.lock.grantTimestamp)
	s.requests.startBindingCheck(call)
	if len(get.partOfKey) == 0 {
		get.collectValues(s, call)
		return
	}
	byteLimit := get.reserveFirstRound(s, call)
	for index, part := range get.parts {
		if len(part.keys) > 0 {
			s.requests.startRead(&call.requests[index], &wire.Read{Keys: part.keys, ByteLimit: byteLimit})
		}
	}
}

func (get *getOperation) handleResult(s *services, request *shardRequest, result *wire.ReadResult) {
	call, part := request.call, &get.parts[request.index]
	switch {
	case result.Failure != wire.Failure_FAILURE_NONE:
		get.handleDirectFailure(s, call, result.Failure)
		return
	case result.LeaderToken == 0 && get.lock.phase != lockPhaseDone:
		get.handleGrant(s, request, result)
		return
	case result.LeaderToken != 0:
		get.lock.setPhase(s.calls, call, lockPhaseDone)
		// A shard's log has only issued epochs, so the commit needs no fetch for T4.
		call.timestamp = kv.Timestamp(result.Timestamp)
		s.epochs.newest = max(s.epochs.newest, call.timestamp.Epoch())
		get.binding = &pb.LeaderBinding{}
		copyBinding(result, get.binding, &get.response)
	}
	if len(result.Values) == 0 && result.NextBytes == 0 || len(result.Values) > len(part.keys) {
		s.calls.finishCall(call, newError(pb.Error_UNAVAILABLE,
			"shard %d returned %d values for %d keys", request.shard, len(result.Values), len(part.keys)))
		return
	}
	part.keys, part.values, part.nextBytes = part.keys[len(result.Values):], appendResults(part.values, result.Values), int(result.NextBytes)
	for _, value := range result.Values {
		get.receivedBytes += len(value.GetValue())
	}
	if call.pendingCount == 0 {
		get.collectValues(s, call)
	}
}

// collectValues extends the answered prefix. It replies, or reads on.
func (get *getOperation) collectValues(s *services, call *Call) {
	if get.values == nil {
		get.values = allocateSlice(get.inline.values[:], len(get.partOfKey))[:0]
	}
	for len(get.values) < len(get.partOfKey) && get.byteCount <= maxGetResponseBytes {
		part := &get.parts[get.partOfKey[len(get.values)]]
		if len(part.values) == 0 {
			get.readRemainingKeys(s, call)
			return
		}
		get.byteCount += len(part.values[0].GetValue())
		get.values, part.values = append(get.values, part.values[0]), part.values[1:]
	}
	point := s.newReadPoint(call)
	if get.binding != nil {
		point.Binding = get.binding
	}
	point.LockPriority = cmp.Or(get.lock.priority, point.LockPriority)
	get.response.Values, get.response.ReadPoint, get.response.LockPriority = get.values, point, get.lock.priority
	call.response.Get = &get.response
	s.calls.finishRead(call, get.lock.owner == 0 && call.readPoint.GetMinTimestamp() == 0)
}

// readRemainingKeys reads on from all shards whose values may belong to the response.
func (get *getOperation) readRemainingKeys(s *services, call *Call) {
	byteLimits, totalBytes := get.estimateRemainingBytes(), get.receivedBytes
	for _, byteLimit := range byteLimits {
		totalBytes += byteLimit
	}
	s.calls.continueRead(call, totalBytes, func() {
		for index, byteLimit := range byteLimits {
			if byteLimit > 0 {
				s.requests.startRead(&call.requests[index], &wire.Read{Keys: get.parts[index].keys, ByteLimit: uint32(byteLimit), LeaderToken: get.binding.GetLeaderToken()})
			}
		}
	})
}

// estimateRemainingBytes returns for each part what its unread values may add to the response.
// It takes the values after a part's next one to be twice as large.
func (get *getOperation) estimateRemainingBytes() []int {
	byteLimits, positions, responseBytes := make([]int, len(get.parts)), make([]int, len(get.parts)), get.byteCount
	for _, index := range get.partOfKey[len(get.values):] {
		if responseBytes > maxGetResponseBytes {
			break
		}
		part, position := &get.parts[index], positions[index]
		positions[index]++
		if position < len(part.values) {
			responseBytes += len(part.values[position].GetValue())
			continue
		}
		valueBytes := min(2*part.nextBytes, kv.MaxValueBytes)
		if position == len(part.values) {
			valueBytes = max(part.nextBytes, minReadBytes)
		}
		byteLimits[index], responseBytes = byteLimits[index]+valueBytes, responseBytes+valueBytes
	}
	return byteLimits
}

// appendResults does not copy received if there are no earlier results.
func appendResults[Result *pb.Value | *pb.Row](earlier, received []Result) []Result {
	if len(earlier) == 0 {
		return received
	}
	return slices.Concat(earlier, received)
}
