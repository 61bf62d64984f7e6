package poll

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

type failureRecorder struct{ message string }

func (*failureRecorder) Helper() {}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
}

func TestWaitUntilFailsOnlyAfterTimeout(t *testing.T) {
	for delay, expected := range map[time.Duration]string{
		0:           "",
		time.Minute: "",
		time.Hour:   "timeout after 1m0s waiting until ready: the condition is false",
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder, start := new(failureRecorder), time.Now()
			Poller{Timeout: time.Minute, Interval: time.Second}.WaitUntil(recorder, "ready", func() bool { return time.Since(start) >= delay })
			if recorder.message != expected {
				t.Errorf("a delay of %v gave the failure %q, expected %q", delay, recorder.message, expected)
			}
		})
	}
}
