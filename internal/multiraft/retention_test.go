package multiraft

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestLogHoldExpiresWithoutProgress(t *testing.T) {
	var holds logHolds
	holds.setHold(2, 10, 0)
	holds.setHold(3, 10, 0)
	holds.advanceHold(2, 10, timing.LogHoldTimeout-1)
	holds.advanceHold(3, 20, timing.LogHoldTimeout-1)
	requireEqual(t, "released index before the timeout", holds.limitRelease(100, timing.LogHoldTimeout-1), 10)
	requireEqual(t, "released index after it", holds.limitRelease(100, timing.LogHoldTimeout), 20)
}
