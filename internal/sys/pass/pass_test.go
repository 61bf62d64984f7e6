package pass

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testInterval = time.Millisecond

// timedTask takes duration of virtual time in each poll, and records when it has started and ended.
type timedTask struct {
	mutex                sync.Mutex
	duration             time.Duration
	startTimes, endTimes []time.Time
}

func (t *timedTask) Poll() {
	if t.mutex.TryLock() {
		defer t.mutex.Unlock()
		t.startTimes = append(t.startTimes, time.Now())
		time.Sleep(t.duration)
		t.endTimes = append(t.endTimes, time.Now())
	}
}

// runPasses starts passCount passes over one stage per list of tasks, and waits for their end.
func runPasses(t *testing.T, passCount int, taskLists ...[]Task) {
	synctest.Test(t, func(t *testing.T) {
		var stages []*Stage
		for _, tasks := range taskLists {
			stages = append(stages, &Stage{ListTasks: func() []Task { return tasks }})
		}
		ctx, stop := context.WithCancel(t.Context())
		scheduler := NewScheduler(ctx, stages)
		scheduler.SetInterval(testInterval)
		time.Sleep(time.Duration(passCount)*testInterval + testInterval/2)
		scheduler.SetInterval(0)
		time.Sleep(time.Second)
		stop()
		scheduler.Wait()
	})
}

func TestCheapTasksRunInSequenceOncePerInterval(t *testing.T) {
	const passCount, duration = 100, testInterval / 10
	first, second, third := &timedTask{duration: duration}, &timedTask{duration: duration}, &timedTask{duration: duration}
	runPasses(t, passCount, []Task{first, second}, nil, []Task{third})
	require.Len(t, first.startTimes, passCount)
	require.Equal(t, first.endTimes, second.startTimes)
	require.Equal(t, second.endTimes, third.startTimes)
}

func TestBlockedTaskDelaysOnlyItsOwnPass(t *testing.T) {
	const passCount = 100
	blocked, neighbor, later := &timedTask{duration: 2 * passCount * testInterval}, &timedTask{}, &timedTask{}
	runPasses(t, passCount, []Task{blocked, neighbor}, []Task{later})
	require.Len(t, blocked.startTimes, 1)
	for _, task := range []*timedTask{neighbor, later} {
		require.Equal(t, blocked.startTimes[0].Add(testInterval), task.startTimes[0])
		require.Len(t, task.startTimes, passCount)
	}
}

func TestExpensiveStageIsSharedAndEndsBeforeTheNext(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	const passCount = 100
	short, long, later := &timedTask{duration: testInterval * 5 / 10}, &timedTask{duration: testInterval * 7 / 10}, &timedTask{}
	runPasses(t, passCount, []Task{short, long}, []Task{later})
	getLast := func(times []time.Time) time.Time { return times[len(times)-1] }
	require.Equal(t, getLast(short.startTimes), getLast(long.startTimes))
	require.Equal(t, getLast(long.endTimes), getLast(later.startTimes))
}
