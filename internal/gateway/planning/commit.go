package planning

import (
	"cmp"
	"encoding/binary"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Plan is a commit request in the form that the shards get.
type Plan struct {
	Fingerprint kv.Fingerprint
	// Prepares has one element per participant, ascending by shard. They lack the ID and the timestamps.
	Prepares []wire.Prepare
	// Elements orders the value failures of a cross-shard commit (C9).
	Elements []Element
	// CopyBytes is the memory of the ranges in Prepares, beyond the one copy of each that the request has.
	CopyBytes int
	// Expansion is nil if Prepares is complete.
	Expansion *Expansion

	lateShards shardMask
}

// PlanCommit validates request and splits it by shard. The plan aliases all of request but its Mutation messages.
func (p Planner) PlanCommit(request *pb.CommitRequest) (Plan, *pb.Error) {
	if err := cmp.Or(p.checkCommit(request), checkRepeatable(request), p.checkJobRows(request)); err != nil {
		return Plan{}, err
	}
	shards, deleted, err := p.addDeletedRanges(make(ShardSet, 0, 8), request)
	if err != nil {
		return Plan{}, err
	}
	mutations := p.replaceRangeDeletes(request.Mutations, deleted)
	writes, err := p.parseMutations(make([]write, 0, 8), mutations)
	if err != nil {
		return Plan{}, err
	}
	var firstShard kv.ShardID
	if len(writes) > 0 {
		firstShard = writes[0].shard
	}
	coalesced, err := coalesceWrites(writes)
	if err != nil {
		return Plan{}, err
	}
	writes = coalesced.writes
	shards, ranges, err := p.addReadShards(shards, request)
	if err != nil {
		return Plan{}, err
	}
	for index := range writes {
		shards = shards.AddShard(writes[index].shard)
	}
	// A deleted range is validated and locked like a scanned one, or a row that is inserted after its expansion would survive.
	ranges = append(ranges, deleted...)
	copyBytes := measureRangeCopies(ranges)
	if err := cmp.Or(checkRangeCopies(copyBytes), checkVoteShards(request, shards), checkBinding(request, shards)); err != nil {
		return Plan{}, err
	}

	plan := Plan{Fingerprint: ComputeFingerprint(request), Prepares: newPrepares(request, shards), CopyBytes: copyBytes}
	if len(shards) > 1 {
		plan.Elements = p.listElements(request.Conditions, mutations)
	}
	if len(deleted) > 0 {
		plan.Expansion = newExpansion(request, deleted, shards)
		countDeletedRanges(deleted, shards, plan.Prepares)
	}
	packWrites(writes, shards, plan.Prepares)
	coalesced.packSteps(shards, plan.Prepares)
	p.splitReads(request, ranges, shards, plan.Prepares)
	plan.markLateShards(writes, firstShard)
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
	shards, _, err := p.addReadShards(nil, request)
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

func newPrepares(request *pb.CommitRequest, shards ShardSet) []wire.Prepare {
	prepares := make([]wire.Prepare, len(shards))
	priority := cmp.Or(request.Priority, request.ReadPoint.GetLockPriority())
	for index, shard := range shards {
		prepare := &prepares[index]
		prepare.Shard, prepare.Priority, prepare.LockOwner = uint32(shard), priority, request.LockOwner
		prepare.HasDefaultPriority = request.LockOwner != 0 && priority == 0
	}
	return prepares
}

// IsLate reports whether the prepare of shard needs a fresh epoch, even if the others are sent before that arrives (T1).
func (plan *Plan) IsLate(shard kv.ShardID) bool { return plan.lateShards.contains(shard) }

// markLateShards marks those that can refuse a condition or a bound or, if there is
// none, firstShard. That is the shard of the first mutation, to whose leader clients send a commit.
func (plan *Plan) markLateShards(writes []write, firstShard kv.ShardID) {
	for index := range plan.Prepares {
		if prepare := &plan.Prepares[index]; len(prepare.Conditions) > 0 {
			plan.lateShards.add(kv.ShardID(prepare.Shard))
		}
	}
	for index := range writes {
		if w := &writes[index]; w.hasBound {
			plan.lateShards.add(w.shard)
		}
	}
	if isBlind := plan.lateShards == (shardMask{}); isBlind && len(writes) > 0 {
		plan.lateShards.add(firstShard)
	}
}

// packWrites encodes writes, which are sorted by shard, into one buffer that the prepares share.
func packWrites(writes []write, shards ShardSet, prepares []wire.Prepare) {
	const maxHeaderBytes, maxOperandBytes = 1 + 2 + 4, 3 * binary.MaxVarintLen64
	capacity := 0
	for index := range writes {
		capacity += maxHeaderBytes + len(writes[index].key) + cmp.Or(len(writes[index].value), maxOperandBytes)
	}
	packed, start := make(kv.Mutations, 0, capacity), 0
	for index := range writes {
		w := &writes[index]
		var operand [maxOperandBytes]byte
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
