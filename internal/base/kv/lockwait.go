package kv

import "time"

// MaxLockWait is the longest expected wait with which a request joins the queue of an
// advisory lock. It refuses the load beyond a row's capacity.
const MaxLockWait = 2 * time.Second

// ComputeLockTimeout returns when a request that was admitted with expectedWait leaves
// the queue. The margin covers the estimate's error, and the older requests that arrive later.
func ComputeLockTimeout(expectedWait time.Duration) time.Duration { return expectedWait * 3 / 2 }
