// Package timing holds the timeouts and intervals of the protocols between nodes, and with clients.
// ordering.go states their relations, which the compiler checks.
//
// A duration that only tunes one component, such as a sampling period, is declared with that component.
package timing

import "time"

const (
	// TickInterval is the nominal time between calls to Actor.Tick.
	TickInterval = 10 * time.Millisecond

	// WorkerMaintenanceInterval paces the work that is not on a request's path.
	WorkerMaintenanceInterval = 100 * time.Millisecond

	// MaxIntervalScale is the largest factor by which a worker that leads many shards lengthens the intervals of their periodic work.
	MaxIntervalScale = 4
)
