package scheduling

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPolicyAppliesToExistingAndLaterThreads(t *testing.T) {
	initial, err := unix.SchedGetAttr(0, 0)
	if err != nil || initial.Policy != unix.SCHED_NORMAL && initial.Policy != unix.SCHED_BATCH {
		t.Skipf("the test runs with the scheduling attributes %+v, error %v", initial, err)
	}
	if err := DisableWakeupPreemption(); err != nil {
		t.Fatal(err)
	}
	const laterThreadCount = 64
	locked := make(chan struct{})
	for range laterThreadCount {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked <- struct{}{}
			<-t.Context().Done()
		}()
		<-locked
	}
	threadIDs, err := listThreadIDs(os.Getpid())
	if err != nil || len(threadIDs) < laterThreadCount {
		t.Fatalf("listed %d threads with error %v, expected at least %d", len(threadIDs), err, laterThreadCount)
	}
	for _, threadID := range threadIDs {
		if actual, err := unix.SchedGetAttr(threadID, 0); err != nil || actual.Policy != unix.SCHED_BATCH || actual.Nice != initial.Nice {
			t.Errorf("thread %d has the attributes %+v and error %v, expected SCHED_BATCH and niceness %d", threadID, actual, err, initial.Nice)
		}
	}
}

func TestStarvedProcessPreemptsUntilItRecovers(t *testing.T) {
	if initial, err := unix.SchedGetAttr(0, 0); err != nil || initial.Policy != unix.SCHED_NORMAL && initial.Policy != unix.SCHED_BATCH {
		t.Skipf("the test runs with the scheduling attributes %+v, error %v", initial, err)
	}
	if err := DisableWakeupPreemption(); err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var meter WaitMeter
	for _, expected := range []uint32{unix.SCHED_NORMAL, unix.SCHED_BATCH} {
		if err := meter.SetStarved(expected == unix.SCHED_NORMAL); err != nil {
			t.Fatal(err)
		}
		meter.Sample()
		if actual, err := unix.SchedGetAttr(0, 0); err != nil || actual.Policy != expected {
			t.Errorf("after a sample, the thread has the attributes %+v and error %v, expected policy %d", actual, err, expected)
		}
	}
}
