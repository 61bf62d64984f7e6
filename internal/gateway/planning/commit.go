package planning

import (
	"cmp"
	"encoding/binary"
	"sync"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxReusedKeyCount bounds the working memory that a released Plan keeps.
const maxReusedKeyCount = 256

// Plan is a commit request in the form that the shards get.
type Plan struct {
	Fingerprint kv.Fingerprint
	// Prepares has one element per participant, ascending by shard. They lack the ID and the timestamps.
	Prepares []wire.Prepare
	// Elements orders the value failures of a cross-shard commit (C9). It is valid until Release.
	Elements []Element
	// CopyBytes is the memory of the ranges in Prepares, beyond the one copy of each that the request has.
	CopyBytes int
	// Expansion is nil if Prepares is complete.
	Expansion *Expansion

	lateShards shardMask
	keys       keyTable
}

// keyTable has the shard of each key of a request, and the hash of each written one, so that neither is computed twice.
type keyTable struct {
	// readShards is parallel to the request's read keys, followed by its conditions.
	readShards []kv.ShardID
	// writes is in request order, and sortedWrites points to its elements.
	writes       []write
	sortedWrites []*write
	shards       ShardSet
}

var planPool = sync.Pool{New: func() any { return new(Plan) }}

// Release lets a later plan reuse the memory of plan, but not that of its Prepares and its Expansion. The call is optional.
func (plan *Plan) Release() {
	if keys := &plan.keys; cap(keys.writes)+cap(keys.readShards) <= maxReusedKeyCount {
		*plan = Plan{Elements: plan.Elements[:0], keys: keyTable{keys.readShards[:0], keys.writes[:0], keys.sortedWrites[:0], keys.shards[:0]}}
		planPool.Put(plan)
	}
}

// ListWriteHashes yields the hashes of the written keys, in request order.
func (plan *Plan) ListWriteHashes(yield func(hash uint64) bool) {
	for index := 0; index < len(plan.keys.writes) && yield(plan.keys.writes[index].keyHash); {
		index++
	}
}

// PlanCommit validates request and splits it by shard. The plan aliases all of request but its Mutation messages and its read point.
func (p Planner) PlanCommit(request *pb.CommitRequest) (*Plan, *pb.Error) {
	if err := cmp.Or(p.checkCommit(request), checkRepeatable(request), p.checkJobRows(request)); err != nil {
		return nil, err
	}
	plan := planPool.Get().(*Plan)
	keys := &plan.keys
	shards, deleted, err := p.addDeletedRanges(keys.shards, request)
	if err != nil {
		return nil, err
	}
	if err := p.parseMutations(keys, p.replaceRangeDeletes(request.Mutations, deleted)); err != nil {
		return nil, err
	}
	coalesced, err := coalesceWrites(keys.sortedWrites)
	if err != nil {
		return nil, err
	}
	writes := coalesced.writes
	for _, w := range writes {
		shards = shards.AddShard(w.shard)
	}
	shards, ranges, err := p.addReadShards(shards, keys, request)
	if err != nil {
		return nil, err
	}
	// A deleted range is validated and locked like a scanned one, or a row that is inserted after its expansion would survive.
	ranges = append(ranges, deleted...)
	keys.shards, plan.CopyBytes = shards, measureRangeCopies(ranges)
	if err := cmp.Or(checkRangeCopies(plan.CopyBytes), checkVoteShards(request, shards), checkBinding(request, shards)); err != nil {
		return nil, err
	}

	packedBytes := measurePackedWrites(writes)
	plan.Fingerprint, plan.Prepares = ComputeFingerprint(request), p.Arena.allocatePrepares(len(shards), packedBytes)
	initializePrepares(plan.Prepares, request, shards)
	if len(shards) > 1 {
		plan.Elements = keys.appendElements(plan.Elements, request)
	}
	if len(deleted) > 0 {
		plan.Expansion = newExpansion(request, deleted, shards)
		countDeletedRanges(deleted, shards, plan.Prepares)
	}
	packWrites(p.Arena.allocateBytes(packedBytes), writes, shards, plan.Prepares)
	coalesced.packSteps(shards, plan.Prepares)
	keys.splitReads(request, ranges, plan.Prepares)
	plan.markLateShards(writes)
	return plan, nil
}

// Identity is what Resolve needs of a request. It equals that of the request's Plan.
type Identity struct {
	ID           kv.TxnID
	Fingerprint  kv.Fingerprint
	Participants ShardSet
}

// IdentifyCommit returns the Identity of request, without planning its writes.
func (p Planner) IdentifyCommit(request *pb.CommitRequest) (Identity, *pb.Error) {
	id, hasID := kv.DecodeTxnID(request.GetTransactionId())
	if !hasID {
		return Identity{}, newMalformedIDError(request.GetTransactionId())
	}
	if err := CheckRequestSize(countKeys(request), 0); err != nil && !p.IsInternal {
		return Identity{}, err
	}
	shards, _, err := p.addReadShards(nil, &keyTable{}, request)
	if err == nil {
		shards, _, err = p.addDeletedRanges(shards, request)
	}
	if err != nil {
		return Identity{}, err
	}
	for _, mutation := range request.Mutations {
		if isRangeDelete(mutation) {
			continue
		}
		if err := CheckKey(mutation.GetKey()); err != nil {
			return Identity{}, err
		}
		shards = shards.AddShard(kv.ShardOfKey(mutation.Key, p.ShardCount))
	}
	return Identity{id, ComputeFingerprint(request), shards}, nil
}

func initializePrepares(prepares []wire.Prepare, request *pb.CommitRequest, shards ShardSet) {
	priority := cmp.Or(request.Priority, request.ReadPoint.GetLockPriority())
	for index, shard := range shards {
		prepare := &prepares[index]
		prepare.Shard, prepare.Priority, prepare.LockOwner = uint32(shard), priority, request.LockOwner
		prepare.HasDefaultPriority = request.LockOwner != 0 && priority == 0
	}
}

// IsLate reports whether the prepare of shard needs a fresh epoch, even if the others are sent before that arrives (T1).
func (plan *Plan) IsLate(shard kv.ShardID) bool { return plan.lateShards.contains(shard) }

// markLateShards marks those that can refuse a condition or a bound or, if there is
// none, the shard of the first mutation, to whose leader clients send a commit.
func (plan *Plan) markLateShards(writes []*write) {
	isBlind := true
	for index := range plan.Prepares {
		if prepare := &plan.Prepares[index]; len(prepare.Conditions) > 0 {
			plan.lateShards.add(kv.ShardID(prepare.Shard))
			isBlind = false
		}
	}
	for _, w := range writes {
		if w.hasBound {
			plan.lateShards.add(w.shard)
			isBlind = false
		}
	}
	if isBlind && len(writes) > 0 {
		plan.lateShards.add(plan.keys.writes[0].shard)
	}
}

const maxOperandBytes = 3 * binary.MaxVarintLen64

// measurePackedWrites returns an upper bound of the size of writes as kv.Mutations.
func measurePackedWrites(writes []*write) (byteCount int) {
	const maxHeaderBytes = 1 + 2 + 4
	for _, w := range writes {
		byteCount += maxHeaderBytes + len(w.key) + cmp.Or(len(w.value), maxOperandBytes)
	}
	return byteCount
}

// packWrites encodes writes, which are sorted by shard, into buffer, which the prepares then share.
func packWrites(buffer []byte, writes []*write, shards ShardSet, prepares []wire.Prepare) {
	packed, start := kv.Mutations(buffer[:0]), 0
	var operand [maxOperandBytes]byte
	for index, w := range writes {
		payload := w.value
		if w.kind == kv.Add {
			payload = w.operand.Append(operand[:0])
		}
		packed = packed.Append(kv.Mutation{Kind: w.kind, Key: w.key, Payload: payload})
		if index+1 == len(writes) || writes[index+1].shard != w.shard {
			prepares[shards.FindIndex(w.shard)].Mutations = packed[start:len(packed):len(packed)]
			start = len(packed)
		}
	}
}
