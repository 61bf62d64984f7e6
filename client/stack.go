package client

import "runtime"

// reserveStack makes a new goroutine grow its stack once, while that has few frames. It would
// otherwise do so twice, inside the encoder, which was over half of what Update cost beyond Submit.
// The argument is always false: it keeps the frame from being optimized away or zeroed.
//
//go:noinline
func reserveStack(usesFrame bool) {
	if usesFrame {
		var frame [5 << 10]byte
		runtime.KeepAlive(&frame)
	}
}
