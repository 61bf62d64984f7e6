// Package timing holds the protocol's timeouts and intervals: those that another node or
// package relies on. ordering.go states their relations, which the compiler checks.
//
// A duration that only tunes one component, such as a pacer, is declared with that component.
package timing

import "time"

const (
	// TickInterval is the nominal time between calls to Actor.Tick.
	TickInterval = 10 * time.Millisecond

	// WorkerMaintenanceInterval paces the work that is not on a request's path.
	WorkerMaintenanceInterval = 100 * time.Millisecond
)
