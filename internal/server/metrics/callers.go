package metrics

import "github.com/jinhai-freight/plimsoll/internal/gateway"

// collectCallers labels by the names that an administrator has issued, which bounds the number of series.
func (s scrape) collectCallers(table *gateway.CallerTable) {
	for _, caller := range table.ListCallers() {
		addCounter := func(name, help string, value uint64) { s.addCounter(name, help, float64(value), "caller", caller.Name) }
		addCounter("caller_requests_total", "Permitted key-value requests of the caller, without GetTopology.", caller.RequestCount.Load())
		addCounter("caller_request_bytes_total", "Encoded size of the caller's key-value requests.", caller.RequestBytes.Load())
		addCounter("caller_response_bytes_total", "Encoded size of the caller's key-value responses and change feeds.", caller.ResponseBytes.Load())
		addCounter("caller_denied_total", "Key-value requests that the caller's role or prefixes did not permit.", caller.DeniedCount.Load())
		addCounter("caller_throttled_total", "Requests of the caller that the gateway answered with THROTTLED.", caller.ThrottledCount.Load())
		addCounter("caller_paced_total", "Large commits of the caller that were delayed in favor of other callers.", caller.PacedCount.Load())
	}
}
