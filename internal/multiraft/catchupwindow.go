package multiraft

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// catchUpWindowBytes is the size of one read for a lagging follower. It occupies a link of 500 Mbit/s for 4 ms.
const catchUpWindowBytes = 256 << 10

// catchUpWindow delays a group's next read for a lagging follower until that has acknowledged the
// previous one. The entries share a connection with prepares and votes, which would queue behind them.
type catchUpWindow struct {
	// usedBytes is what has been read since the last acknowledgment, less a multiple of what has been proposed.
	usedBytes int
	deadline  time.Duration
}

func (w *catchUpWindow) recordLoad(byteCount int, now time.Duration) {
	w.usedBytes, w.deadline = w.usedBytes+byteCount, now+timing.CatchUpAckTimeout
}

// recordProposal lets a follower gain on a group that writes more than a window per round trip.
func (w *catchUpWindow) recordProposal(byteCount int) {
	w.usedBytes = max(w.usedBytes-loadBytesPerProposedByte*byteCount, -maxInflightBytes)
}

// pollOpen reports whether the next read may start. Only a further message reveals the loss of one, so the wait has a deadline.
func (w *catchUpWindow) pollOpen(now time.Duration, hasEntriesInFlight bool) bool {
	if !hasEntriesInFlight || now >= w.deadline {
		w.usedBytes = 0
	}
	return w.usedBytes <= 0
}
