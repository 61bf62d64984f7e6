package wakeup

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLimiterBoundsRateAndDelay(t *testing.T) {
	const rate, signalInterval, duration = 10_000, 500 * time.Microsecond, time.Second
	for _, test := range []struct {
		consumerCount, expectedRate int
		maxDelay                    time.Duration
	}{
		{consumerCount: 4, expectedRate: 8_000},
		{consumerCount: 35, expectedRate: rate, maxDelay: 4 * time.Millisecond},
		{consumerCount: 200, expectedRate: 40_000, maxDelay: maxLimiterDelay + signalInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter := NewLimiter(rate)
			channels, waitingSince := make([]chan struct{}, test.consumerCount), make([]time.Time, test.consumerCount)
			for index := range channels {
				channels[index], waitingSince[index] = make(chan struct{}, 1), time.Now()
			}
			wakeupCount := 0
			for range duration / signalInterval {
				for index, channel := range channels {
					if !limiter.TryDefer(channel) {
						Notify(channel)
					}
					if len(channel) > 0 {
						<-channel
						wakeupCount, waitingSince[index] = wakeupCount+1, time.Now().Add(signalInterval)
					} else if delay := time.Since(waitingSince[index]); delay >= test.maxDelay {
						t.Fatalf("%+v: a signal is still deferred after %v", test, delay)
					}
				}
				time.Sleep(signalInterval)
				synctest.Wait()
			}
			if difference := wakeupCount - test.expectedRate; max(difference, -difference) > test.expectedRate/50 {
				t.Errorf("%+v: %d wake-ups in %v", test, wakeupCount, duration)
			}
		})
	}
}
