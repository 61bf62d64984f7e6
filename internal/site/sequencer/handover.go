package sequencer

import (
	"math"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Handover is a switchover whose Timeline this node has proposed at ProposalTime.
type Handover struct {
	Timeline     uint64
	ProposalTime time.Duration
}

// SetHandover takes the node's last Handover, or the zero value.
func (s *Sequencer) SetHandover(handover Handover) { s.handover = handover }

// getAgeMs returns wire.EpochResponse.HandoverAgeMs. A gateway cannot count from its own
// news of the timeline: one that was paused or down would acknowledge commits for another lag limit.
func (h Handover) getAgeMs(state *wire.SiteState, now time.Duration) *uint64 {
	if age := now - h.ProposalTime; h.Timeline == state.Mode.Timeline && age < state.GetEnforcedLagLimit(math.MaxInt64) {
		return new(uint64(age.Milliseconds()) + 1)
	}
	return nil
}
