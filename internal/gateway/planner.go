package gateway

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// planner turns requests into the operations of calls. It runs outside the loop.
type planner struct {
	planning.Planner
	// scope is CallOptions.Scope.
	scope WriteScope
}

func (p planner) planCommit(slot *callSlot, request *pb.CommitRequest) *pb.Error {
	plan, err := p.PlanCommit(request)
	if err != nil {
		return err
	}
	defer plan.Release()
	call, commit := &slot.call, &slot.commit
	commit.prepares, commit.voteShards, commit.readOnlyShards = plan.Prepares, request.VoteShards, p.findReadOnlyShards(plan.Prepares)
	plan.ListWriteHashes(call.keyBuckets.addHash)
	if plan.Expansion != nil {
		commit.expansion = &expansionReader{Expansion: plan.Expansion}
	}
	t := &commit.transaction
	t.id, commit.hasID = kv.DecodeTxnID(request.TransactionId)
	slot.spareElements = append(slot.spareElements, plan.Elements...)
	t.fingerprint, t.elements, t.participants = plan.Fingerprint, slot.spareElements, slot.allocateParticipants(len(plan.Prepares))
	for index := range t.participants {
		shard := kv.ShardID(plan.Prepares[index].Shard)
		t.participants[index].shard, t.participants[index].isLate = shard, plan.IsLate(shard)
	}
	call.operation, call.readPoint, call.byteCount = commit, slot.point.store(request.ReadPoint), call.byteCount+plan.CopyBytes
	if planning.HasReads(request) {
		call.priority = continuingWork
	} else if request.ReadPoint.GetTimestamp() != 0 {
		// With nothing to validate, a fresh start timestamp orders the commit after all acknowledged ones.
		call.readPoint = &pb.ReadPoint{Timeline: request.ReadPoint.Timeline}
	}
	return nil
}

func (p planner) planResolve(call *Call, resolve *pb.ResolveRequest) *pb.Error {
	identity, err := p.IdentifyCommit(resolve.Request)
	if err != nil {
		return err
	}
	return planResolution(call, call, transactionKey{identity.ID, identity.Fingerprint}, identity.Participants, resolve.Request.ReadPoint.GetTimeline())
}

func planResolution(call, origin *Call, key transactionKey, shards planning.ShardSet, timeline uint64) *pb.Error {
	if len(shards) == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "the request to resolve has no keys or ranges")
	}
	operation := &resolveOperation{origin: origin}
	operation.transaction.transactionKey = key
	operation.transaction.setParticipants(shards)
	call.operation, call.priority, call.standby.isRequired = operation, recoveryWork, origin.standby.isRequired
	call.readPoint = &pb.ReadPoint{Timeline: timeline}
	return nil
}

// getReadPriority favors a read that continues a transaction over one that begins it.
func getReadPriority(point *pb.ReadPoint) callPriority {
	if point.GetTimestamp() != 0 {
		return continuingWork
	}
	return newWork
}

func measureRanges(ranges []*pb.KeyRange) (byteCount int) {
	for _, bounds := range ranges {
		byteCount += bounds.SizeVT()
	}
	return byteCount
}
