package multiraft

import "sync/atomic"

// Acknowledged holds the durable index of each shard. This prototype ignores terms, so it is wrong after a leader change.
var Acknowledged struct {
	Indexes  [1024]atomic.Uint64
	Version  atomic.Uint64
	OnChange func()
}
