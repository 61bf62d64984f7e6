package wakeup_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/wakeup"
)

func TestSignalIsDeferredUntilLastProducerOrDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var coalescer wakeup.Coalescer
		channel := make(chan struct{}, 1)
		requireSignal := func(when string, expected bool) {
			t.Helper()
			if isSignalled := len(channel) == 1; isSignalled != expected {
				t.Fatalf("%s: signalled is %t", when, isSignalled)
			} else if isSignalled {
				<-channel
			}
		}
		coalescer.Signal(channel)
		requireSignal("without producers", true)

		coalescer.Begin()
		coalescer.Begin()
		coalescer.Signal(channel)
		coalescer.End()
		requireSignal("with one producer left", false)
		coalescer.End()
		requireSignal("after the last producer", true)

		coalescer.Begin()
		coalescer.Signal(channel)
		time.Sleep(2 * time.Millisecond)
		coalescer.Begin()
		requireSignal("behind a slow producer", true)
	})
}
