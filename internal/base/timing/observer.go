package timing

import "time"

// The observers of a node's disk.
const (
	// ObserverRequestInterval separates a node's requests to its observers. It bounds the age of the stamp that they have.
	ObserverRequestInterval = NodeHeartbeatInterval
	// IdleStampInterval repeats an unchanged stamp, for an observer that has lost it.
	IdleStampInterval = time.Second
	// StampSyncInterval is how long an observer may have a refreshed stamp only in memory.
	StampSyncInterval = time.Second
	// ObserverReplyTimeout is how long a node that a majority has vouched for waits for the other observers.
	ObserverReplyTimeout = 500 * time.Millisecond
	// StartOverrideLifetime is how long a node passes an operator's override on to the waiting nodes of its site.
	StartOverrideLifetime = 10 * time.Second
)
