package gateway

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// minCutStall is the time without a higher cut that counts as a stall.
const minCutStall = time.Second

// cutStallDetector records when the standby's cut has advanced again after a stall.
type cutStallDetector struct {
	cut         uint64
	advanceTime time.Duration
	// stallEnd changes at most once per timing.GatewayCallTimeout, so that a
	// request that is refused because of it succeeds even if the cut stalls repeatedly.
	stallEnd time.Duration
}

func (d *cutStallDetector) recordCut(cut uint64, now time.Duration) {
	if cut > d.cut {
		d.endStall(now)
		d.cut = cut
	}
}

// endStall ends the current stall, if there is one.
func (d *cutStallDetector) endStall(now time.Duration) {
	if d.cut != 0 && now-d.advanceTime >= minCutStall && (d.stallEnd == 0 || now-d.stallEnd > timing.GatewayCallTimeout) {
		d.stallEnd = now
	}
	d.advanceTime = now
}
