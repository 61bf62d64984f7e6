package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestCallTableAnswersOnceAndFreesCapacity(t *testing.T) {
	s := newServices(actortest.NewEnv(1), Config{ShardCount: 1}, &ReadBypass{})
	for mayHaveCommitted, expected := range map[bool]pb.Error_Code{false: pb.Error_WRONG_SITE, true: pb.Error_OUTCOME_UNKNOWN} {
		replyCount := 0
		call := &Call{byteCount: 100, mayHaveCommitted: mayHaveCommitted, sink: SinkFunc(func(*pb.Response) { replyCount++ })}
		call.allocateRequests([]kv.ShardID{0})
		s.calls.overload.addCall(call)
		s.calls.ordinary.schedule(&call.timeoutLink, call, 0)
		s.requests.startRead(&call.requests[0], &wire.Read{})
		s.calls.abandonCalls(&pb.Error{Code: pb.Error_WRONG_SITE})
		s.calls.finishCall(call, nil)
		requireEqual(t, "reply count", replyCount, 1)
		requireEqual(t, "error code", call.response.Error.Code, expected)
		requireEqual(t, "remaining requests and bytes", len(s.requests.byID)+s.calls.overload.byteCount, 0)
	}
}
