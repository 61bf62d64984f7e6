package timing

import "time"

const (
	// DivergedExportInterval is how often a diverged replica repeats a request to its shard's leader.
	DivergedExportInterval = 100 * time.Millisecond
	// DivergedLeaderSearchInterval is how often it asks all nodes of the site for that leader.
	DivergedLeaderSearchInterval = 500 * time.Millisecond
	// DivergedExportTimeout is the time without an answer after which it searches for the leader again.
	DivergedExportTimeout = time.Second
)
