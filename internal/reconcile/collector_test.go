package reconcile

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

func TestCollectorStartsOverWithNewLeader(t *testing.T) {
	const timeline = 7
	env := actortest.NewEnv(1)
	collector := NewCollector(env, 1, gateway.New(env, gateway.Config{NodeID: 1, ShardCount: 1}))
	collector.Receive(1, &wire.SiteState{Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: timeline}})
	assignLeader := func(leader uint32) {
		collector.Receive(1, &wire.LostSources{Timeline: timeline, Sources: []*wire.LostSource{{Leader: leader, BatchCount: 9}}})
		collector.Tick()
	}
	requireFetch := func(expectedSequence uint64) *wire.FetchLost {
		t.Helper()
		env.Flush(collector)
		fetches := actortest.Take[*wire.FetchLost](env)
		if len(fetches) != 1 || fetches[0].Message.AfterSequence != expectedSequence {
			t.Fatalf("the collector sent %v, expected one fetch after sequence %d", fetches, expectedSequence)
		}
		return fetches[0].Message
	}

	assignLeader(2)
	request := requireFetch(0)
	collector.Receive(2, &wire.FetchLostResult{RequestId: request.RequestId, Lost: []*wire.LostBatch{{Sequence: 3, Batch: &wire.ChangeBatch{}}}})
	requireFetch(3)
	assignLeader(3)
	requireFetch(0)
}
