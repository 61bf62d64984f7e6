package faults

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestHeldCommitIsNeitherDecidedNorAcknowledged(t *testing.T) {
	env := actortest.NewEnv(1)
	holder := NewCommitHolder(env)
	gateway := holder.WrapGateway(actor.Group{})
	holder.SetFaults(Set{HeldCommitCount: 1})
	env.Flush(gateway)
	var responses []*pb.Response
	reply := holder.FilterResponses(func(response *pb.Response) { responses = append(responses, response) })
	for id := range uint64(2) {
		holder.Send(2, &wire.Prepare{IdLow: id, Participants: make([]byte, 4)})
		holder.Send(2, &wire.Decide{IdLow: id, CommitTimestamp: 9 + id})
		holder.Send(3, &wire.Decide{IdLow: id, CommitTimestamp: 9 + id})
		reply(&pb.Response{Id: id, Commit: &pb.CommitResponse{CommitTimestamp: 9 + id}})
		isMarked, decisionCount := actortest.Take[*wire.Prepare](env)[0].Message.Hold, len(actortest.Take[*wire.Decide](env))
		if isMarked != (id == 0) || decisionCount != 2*int(id) || len(responses) != int(id) {
			t.Fatalf("commit %d has hold = %t, %d decisions and the responses %v", id, isMarked, decisionCount, responses)
		}
	}
	env.Advance(gateway, 2*responseDelay)
	if len(responses) != 2 || responses[1].Error.GetCode() != pb.Error_OUTCOME_UNKNOWN {
		t.Fatalf("the responses are %v, expected OUTCOME_UNKNOWN for the held commit", responses)
	}
}
