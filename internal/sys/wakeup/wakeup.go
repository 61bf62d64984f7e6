// Package wakeup signals a goroutine that takes all of its pending work at once.
package wakeup

// Notify makes channel, which has capacity one, non-empty. It never blocks.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
