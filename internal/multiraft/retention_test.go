package multiraft

import "testing"

func TestLogHoldExpiresWithoutProgress(t *testing.T) {
	var holds logHolds
	holds.setHold(2, 10, 0)
	holds.setHold(3, 10, 0)
	holds.advanceHold(2, 10, holdTimeout-1)
	holds.advanceHold(3, 20, holdTimeout-1)
	requireEqual(t, "released index before the timeout", holds.limitRelease(100, holdTimeout-1), 10)
	requireEqual(t, "released index after it", holds.limitRelease(100, holdTimeout), 20)
}
