// Package scheduling sets and measures how the kernel schedules the process's threads.
package scheduling

import "sync/atomic"

// isPreemptionDisabled means that DisableWakeupPreemption has been called.
var isPreemptionDisabled atomic.Bool

// DisableWakeupPreemption keeps a thread that wakes from preempting a running one, now and in all later threads.
// Their share of the CPU stays the same. A policy that the operator has set is left alone.
//
// The Go runtime wakes a thread thousands of times a second, mostly to look for work. If that
// thread displaces an event loop, the loop waits in that core's queue for milliseconds, even while
// other cores are idle. A thread that waits before it has taken any work delays much less, because
// the others can take that work. See journal/thread-preemption.md.
func DisableWakeupPreemption() error {
	isPreemptionDisabled.Store(true)
	return setBatchPolicy(true)
}
