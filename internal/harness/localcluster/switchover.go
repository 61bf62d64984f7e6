package localcluster

import (
	"regexp"
	"time"
)

// switchoverRetryTimeout bounds RunSwitchover.
const switchoverRetryTimeout = 2 * time.Minute

// switchoverTimeout matches the errors of a switchover that has missed its lag limit of 1 s, or one of its timeouts of 2 s.
var switchoverTimeout = regexp.MustCompile(`the standby lags by at least|the switchover timed out after|the standby could not take over within`)

// RunSwitchover calls switchOver, and calls it again only after a timeout, which an overloaded machine can cause.
// It returns the number of repeats, and the last error.
func RunSwitchover(switchOver func() error) (repeatCount int, err error) {
	for deadline := time.Now().Add(switchoverRetryTimeout); ; repeatCount++ {
		if err = switchOver(); err == nil || time.Now().After(deadline) || !switchoverTimeout.MatchString(err.Error()) {
			return repeatCount, err
		}
	}
}
