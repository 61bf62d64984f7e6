package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// maxGetResponseBytes ends a GetResponse after a prefix of the keys.
	maxGetResponseBytes = 32 << 20
	// minReadBytes is the lowest byte limit of one shard's share of a read.
	minReadBytes = 32 << 10
)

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
	// fetchSequence numbers the fetch that announced the bound read.
	fetchSequence uint64
	// values holds the answered prefix of the requested keys, and byteCount its size.
	values    []*pb.Value
	byteCount int
}

// getPart is one shard's share of a Get.
type getPart struct {
	// keys have not been read yet. values have been read, and not yet moved to the response.
	keys   [][]byte
	values []*pb.Value
	// unlockedKeyCount is the number of keys at the end that need no lock.
	unlockedKeyCount int
}

func (part *getPart) listLockedKeys() [][]byte {
	return part.keys[:len(part.keys)-part.unlockedKeyCount]
}

func (p planner) planGet(call *Call, request *pb.GetRequest) *pb.Error {
	byteCount := 0
	for _, key := range request.Keys {
		if err := checkKey(key); err != nil {
			return err
		}
		byteCount += len(key)
	}
	if err := checkRequestSize(len(request.Keys), byteCount); err != nil {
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
	get := &getOperation{lock: newLockState(request), isUnlock: request.Unlock, partOfKey: make([]uint16, len(request.Keys))}
	shards := make(shardSet, 0, 8)
	for _, key := range request.Keys {
		shards = shards.addShard(kv.ShardOfKey(key, p.shardCount))
	}
	get.parts = make([]getPart, len(shards))
	if len(shards) == 1 {
		point := request.ReadPoint
		get.parts[0].keys = request.Keys
		get.isBound = request.BindToLeader && point.GetTimestamp() == 0 && !point.GetStandby() && !request.Unlock
		get.readsPendingWrites = request.ReadPendingWrites
	} else {
		for keyIndex, key := range request.Keys {
			index := shards.findIndex(kv.ShardOfKey(key, p.shardCount))
			get.partOfKey[keyIndex], get.parts[index].keys = uint16(index), append(get.parts[index].keys, key)
		}
	}
	for _, index := range get.partOfKey[len(request.Keys)-int(request.UnlockedKeyCount):] {
		get.parts[index].unlockedKeyCount++
	}
	call.allocateRequests(shards)
	call.operation, call.readPoint, call.priority = get, request.ReadPoint, getReadPriority(request.ReadPoint)
	if request.Unlock {
		call.priority = recoveryWork
	} else if request.UnlockedKeyCount > 0 || request.LockPriority != 0 {
		call.priority = continuingWork
	}
	return nil
}

func (get *getOperation) start(g *Gateway, call *Call) {
	switch {
	case get.isUnlock:
		get.releaseLocks(g, call)
		call.response.Get = &pb.GetResponse{}
		g.finishCall(call, nil)
	case get.isBound:
		g.boundReadShards = g.boundReadShards.addShard(call.requests[0].shard)
		g.awaitFreshEpoch(call)
	case get.lock.keyCount > 0:
		get.requestLocks(g, call, lockPhaseRequesting)
	default:
		g.acquireTimestamp(call)
	}
}

// startBoundRead follows the fetch that announced the read.
func (get *getOperation) startBoundRead(g *Gateway, call *Call) {
	if get.fetchSequence = g.epochs.getSequence(call.fetch); get.lock.keyCount > 0 {
		get.requestLocks(g, call, lockPhaseRequesting)
	} else {
		g.startRead(&call.requests[0], get.newBoundRead())
	}
}

func (get *getOperation) newBoundRead() *wire.Read {
	return &wire.Read{Keys: get.parts[0].keys, ByteLimit: maxGetResponseBytes, FetchSequence: get.fetchSequence, ReadPendingWrites: get.readsPendingWrites}
}

func (get *getOperation) resume(g *Gateway, call *Call) {
	if get.isBound {
		get.startBoundRead(g, call)
		return
	}
	g.startBindingCheck(call)
	for index, part := range get.parts {
		byteLimit := max(maxGetResponseBytes/len(get.parts), minReadBytes)
		g.startRead(&call.requests[index], &wire.Read{Keys: part.keys, ByteLimit: uint32(byteLimit)})
	}
	if len(get.parts) == 0 {
		get.collectValues(g, call)
	}
}

func (get *getOperation) handleResult(g *Gateway, request *shardRequest, result *wire.ReadResult) {
	call, part := request.call, &get.parts[request.index]
	switch {
	case result.LeaderToken == 0 && get.lock.phase != lockPhaseDone:
		get.handleGrant(g, call)
		return
	case result.LeaderToken != 0:
		get.lock.setPhase(g, call, lockPhaseDone)
		// A shard's log has only issued epochs, so the commit needs no fetch for T4.
		call.timestamp = kv.Timestamp(result.Timestamp)
		g.epochs.newest = max(g.epochs.newest, call.timestamp.Epoch())
		get.binding = &pb.LeaderBinding{Shard: result.Shard, LeaderToken: result.LeaderToken, HasPendingWrites: result.HasPendingWrites}
	}
	if len(result.Values) == 0 || len(result.Values) > len(part.keys) {
		g.finishCall(call, newError(pb.Error_UNAVAILABLE,
			"shard %d returned %d values for %d keys", request.shard, len(result.Values), len(part.keys)))
		return
	}
	part.keys, part.values = part.keys[len(result.Values):], result.Values
	if call.pendingCount == 0 {
		get.collectValues(g, call)
	}
}

// collectValues extends the answered prefix. It replies, or reads on from the shard that ends the prefix.
func (get *getOperation) collectValues(g *Gateway, call *Call) {
	if get.values == nil {
		get.values = make([]*pb.Value, 0, len(get.partOfKey))
	}
	for len(get.values) < len(get.partOfKey) && get.byteCount <= maxGetResponseBytes {
		index := get.partOfKey[len(get.values)]
		part := &get.parts[index]
		if len(part.values) == 0 {
			g.startRead(&call.requests[index], &wire.Read{Keys: part.keys, LeaderToken: get.binding.GetLeaderToken()})
			return
		}
		get.byteCount += len(part.values[0].GetValue())
		get.values, part.values = append(get.values, part.values[0]), part.values[1:]
	}
	point := g.newReadPoint(call)
	if get.binding != nil {
		point.Binding = get.binding
	}
	call.response.Get = &pb.GetResponse{Values: get.values, ReadPoint: point, LockPriority: get.lock.priority}
	g.finishRead(call, get.lock.owner == 0 && call.readPoint.GetMinTimestamp() == 0)
}
