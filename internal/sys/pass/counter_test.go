package pass

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerFlushesOncePerPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counter Counter
		follower := Follower{Counter: &counter}
		// measureWait returns the duration of a Wait during which event happens after a second.
		measureWait := func(event func(), urgent chan struct{}) time.Duration {
			start, timer := time.Now(), time.AfterFunc(time.Second, event)
			defer timer.Stop()
			require.True(t, follower.Wait(urgent))
			return time.Since(start)
		}
		require.False(t, follower.Wait(nil))
		counter.SetRunning(true)
		require.Equal(t, time.Second, measureWait(counter.Poll, nil))
		require.Equal(t, time.Second, measureWait(counter.Poll, nil))
		counter.Poll()
		require.Zero(t, measureWait(counter.Poll, nil))
		urgent := make(chan struct{})
		require.Equal(t, time.Second, measureWait(func() { close(urgent) }, urgent))
		require.Equal(t, time.Second, measureWait(func() { counter.SetRunning(false) }, nil))
	})
}
