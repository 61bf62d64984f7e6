package loadmeter

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// sampleSaturatedNode returns each worker's loads during 3 s in which the first
// worker runs batches of batchDuration back to back, and the second runs none.
func sampleSaturatedNode(node Node, batchDuration time.Duration) (loads [2][]*wire.Load) {
	meter := New(int(actor.FirstWorker) + len(loads))
	timer := meter.GetTimer(actor.FirstWorker)
	timer.StartBatch(0)
	for now := actor.TickInterval; now <= 3*time.Second; now += actor.TickInterval {
		if now%batchDuration == 0 {
			timer.FinishBatch(now)
			timer.StartBatch(now)
		}
		meter.MaybePublish(now, node, func(worker actor.ID, load *wire.Load) {
			loads[worker-actor.FirstWorker] = append(loads[worker-actor.FirstWorker], load)
		})
	}
	return loads
}

func TestSaturatedWorkerHasHighLoadWhateverItsBatchDuration(t *testing.T) {
	for _, batchDuration := range []time.Duration{actor.TickInterval, time.Second} {
		loads := sampleSaturatedNode(Node{SiteNodeCount: MinSheddingNodeCount}, batchDuration)
		for index := 11; index < len(loads[0]); index++ {
			if busy, idle := loads[0][index], loads[1][index]; busy.Percent < 95 || idle.Percent != busy.Percent || !busy.IsBusiestWorker || idle.IsBusiestWorker {
				t.Fatalf("with batches of %v, sample %d has the loads {%v} and {%v}", batchDuration, index, busy, idle)
			}
		}
	}
}

func TestWorkersTakeTurnsAtShedding(t *testing.T) {
	loads := sampleSaturatedNode(Node{SiteNodeCount: MinSheddingNodeCount, HasManyRequests: true}, actor.TickInterval)
	for index := range loads[0] {
		actual, expected := [2]bool{loads[0][index].MayShed, loads[1][index].MayShed}, [2]bool{index%4 == 3, index%4 == 1}
		if actual != expected {
			t.Fatalf("sample %d has MayShed %v, expected %v", index, actual, expected)
		}
	}
}

func TestSmallSiteAndNodeWithFewRequestsDoNotShed(t *testing.T) {
	for _, node := range []Node{{SiteNodeCount: MinSheddingNodeCount - 1, HasManyRequests: true}, {SiteNodeCount: MinSheddingNodeCount}} {
		if slices.ContainsFunc(sampleSaturatedNode(node, actor.TickInterval)[0], func(load *wire.Load) bool { return load.MayShed && load.Percent > 0 }) {
			t.Errorf("%+v may shed", node)
		}
	}
}
