package server

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

// newCallOptions attributes a call to c. As in the rest of this file, c is nil without TLS.
func (c *caller) newCallOptions(arrivalTime time.Duration) gateway.CallOptions {
	if c == nil {
		return gateway.CallOptions{ArrivalTime: arrivalTime}
	}
	limits := c.identity.Limits
	options := gateway.CallOptions{ArrivalTime: arrivalTime, Caller: c.session.usage, MaxBytesPerSecond: limits.MaxBytesPerSecond, MaxSnapshotCount: limits.MaxSnapshotCount}
	if c.identity.Scope.IsRestricted() {
		options.Scope = &c.identity.Scope
	}
	return options
}

func (c *caller) getUsage() *gateway.Caller {
	if c == nil {
		return nil
	}
	return c.session.usage
}

// countRequests must not get liveness probes, or an idle client would make the gateway pace the other callers.
func (c *caller) countRequests(requestCount, byteCount int) {
	if c != nil {
		c.session.usage.RequestCount.Add(uint64(requestCount))
		c.session.usage.RequestBytes.Add(uint64(byteCount))
	}
}

func (c *caller) countResponseBytes(byteCount int) {
	if c != nil {
		c.session.usage.ResponseBytes.Add(uint64(byteCount))
	}
}
