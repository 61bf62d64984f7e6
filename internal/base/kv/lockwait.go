package kv

import "time"

// ComputeLockTimeout returns when a request that was admitted with expectedWait leaves
// the queue. The margin covers the estimate's error, and the older requests that arrive later.
func ComputeLockTimeout(expectedWait time.Duration) time.Duration { return expectedWait * 3 / 2 }
