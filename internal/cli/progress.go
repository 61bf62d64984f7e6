package cli

import (
	"sync"
	"time"
)

// startProgressReports reports the result of describe every second, until stop is called.
func (a *app) startProgressReports(describe func() string) (stop func()) {
	var reporter sync.WaitGroup
	done := make(chan struct{})
	reporter.Go(func() {
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-done:
				return
			case <-ticks:
				a.reportProgress("%s", describe())
			}
		}
	})
	return func() {
		close(done)
		reporter.Wait()
	}
}
