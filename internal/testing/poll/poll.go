// Package poll lets a test wait, in real time, for a condition that nothing signals.
package poll

import (
	"errors"
	"time"
)

// Test is the part of testing.TB that a property test's rapid.T has too.
type Test interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// Poller checks a condition once per Interval, and fails the test after Timeout.
type Poller struct{ Timeout, Interval time.Duration }

var errConditionFalse = errors.New("the condition is false")

// WaitUntil returns once condition is true.
func (p Poller) WaitUntil(t Test, description string, condition func() bool) {
	t.Helper()
	p.WaitForSuccess(t, description, func() error {
		if !condition() {
			return errConditionFalse
		}
		return nil
	})
}

// WaitForSuccess returns once check returns nil. A timeout reports its last error.
func (p Poller) WaitForSuccess(t Test, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(p.Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s: %v", p.Timeout, description, err)
			return
		}
		time.Sleep(p.Interval)
	}
}
