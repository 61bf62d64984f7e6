package loadmeter

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// sampleSaturatedNode returns each worker's loads during 5 s in which busyActor
// runs batches of batchDuration back to back, and the others run none. node.RequestCount arrive per tick of the first 3 s.
func sampleSaturatedNode(node Node, busyActor actor.ID, batchDuration time.Duration) (loads [2][]*wire.Load) {
	requestsPerTick := node.RequestCount
	meter := New(int(actor.FirstWorker) + len(loads))
	timer := meter.GetTimer(busyActor)
	timer.StartBatch(0)
	for now := timing.TickInterval; now <= 5*time.Second; now += timing.TickInterval {
		if now%batchDuration == 0 {
			timer.FinishBatch(now)
			timer.StartBatch(now)
		}
		node.RequestCount = requestsPerTick * uint64(min(now, 3*time.Second)/timing.TickInterval)
		meter.MaybePublish(now, node, func(worker actor.ID, load *wire.Load) {
			loads[worker-actor.FirstWorker] = append(loads[worker-actor.FirstWorker], load)
		})
	}
	return loads
}

func TestSaturatedWorkerHasHighLoadWhateverItsBatchDuration(t *testing.T) {
	for _, batchDuration := range []time.Duration{timing.TickInterval, time.Second} {
		loads := sampleSaturatedNode(Node{SiteNodeCount: MinSheddingNodeCount}, actor.FirstWorker, batchDuration)
		for index := 11; index < len(loads[0]); index++ {
			if busy, idle := loads[0][index], loads[1][index]; busy.Percent < 95 || idle.Percent != busy.Percent || !busy.IsBusiestWorker || idle.IsBusiestWorker {
				t.Fatalf("with batches of %v, sample %d has the loads {%v} and {%v}", batchDuration, index, busy, idle)
			}
		}
	}
}

func TestWorkersShedRoundRobin(t *testing.T) {
	loads := sampleSaturatedNode(Node{SiteNodeCount: MinSheddingNodeCount, RequestCount: 1000}, actor.Gateway, timing.TickInterval)
	for index := range loads[0] {
		actual, expected := [2]bool{loads[0][index].MayShed, loads[1][index].MayShed}, [2]bool{index%4 == 3, index%4 == 1}
		if actual != expected {
			t.Fatalf("sample %d has MayShed %v, expected %v", index, actual, expected)
		}
	}
}

func TestIdleWorkerDoesNotShedForBusyOne(t *testing.T) {
	loads := sampleSaturatedNode(Node{SiteNodeCount: MinSheddingNodeCount, RequestCount: 1000}, actor.FirstWorker, timing.TickInterval)
	for worker, expected := range []bool{true, false} {
		if actual := slices.ContainsFunc(loads[worker], (*wire.Load).GetMayShed); actual != expected {
			t.Errorf("worker %d has MayShed %v, expected %v", worker, actual, expected)
		}
	}
}

func TestSmallSiteAndNodeWithFewRequestsDoNotShed(t *testing.T) {
	for _, node := range []Node{{SiteNodeCount: MinSheddingNodeCount - 1, RequestCount: 1000}, {SiteNodeCount: MinSheddingNodeCount}} {
		if slices.ContainsFunc(sampleSaturatedNode(node, actor.FirstWorker, timing.TickInterval)[0], func(load *wire.Load) bool { return load.MayShed && load.Percent > 0 }) {
			t.Errorf("%+v may shed", node)
		}
	}
}

func TestSlowNodeShedsAlthoughItServesFewRequests(t *testing.T) {
	loads := sampleSaturatedNode(Node{SiteNodeCount: MinSheddingNodeCount, RequestCount: 10}, actor.FirstWorker, timing.TickInterval)[0]
	if !slices.ContainsFunc(loads[len(loads)-4:], (*wire.Load).GetMayShed) {
		t.Error("a saturated node whose rate has fallen from 1,000 requests/s to none has stopped shedding")
	}
}

func TestOnlyWorkerAboveMeanBalances(t *testing.T) {
	loads := sampleSaturatedNode(Node{SiteNodeCount: MinSheddingNodeCount, RequestCount: 1000}, actor.FirstWorker, timing.TickInterval)
	for worker, expected := range []bool{true, false} {
		if actual := slices.ContainsFunc(loads[worker], (*wire.Load).GetMayBalance); actual != expected {
			t.Errorf("worker %d has MayBalance %v, expected %v", worker, actual, expected)
		}
	}
}

func TestOnePauseHardlyMovesQueueDelay(t *testing.T) {
	var average delayAverage
	for range 10 * balancingSampleCount {
		average.addSample(average.total+300*time.Millisecond, average.eventCount+1000)
	}
	if delayUs := average.addSample(average.total+30*time.Second, average.eventCount+1000); delayUs < 300 || delayUs > 400 {
		t.Errorf("the average of 300 µs is %d µs after one sample of 30 ms, expected 300 to 400", delayUs)
	}
}
