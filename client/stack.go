package client

import "runtime"

// runInLargeFrame makes a new goroutine grow its stack once, while that has few frames, and not
// twice inside the encoder. The runtime starts goroutines with the average stack use, so with many
// waiting here they need not grow at all. Growth was over half of what Update cost beyond Submit.
//
//go:noinline
func runInLargeFrame(operation func()) {
	if operation == nil {
		// In a branch that is never taken, the frame is not zeroed.
		var frame [3 << 10]byte
		runtime.KeepAlive(&frame)
		return
	}
	operation()
}
