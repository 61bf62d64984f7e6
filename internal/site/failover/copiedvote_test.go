package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// The standby's own claim lifts the limit, which says nothing about the originals of a restored primary.
func TestPromotionBesideRestoredPrimaryJudgesTheRecordThatItsClaimReplaces(t *testing.T) {
	for _, wasLimitLifted := range []bool{false, true} {
		_, standby := newSitesWithInstances(t)
		state := standby.state.CloneSuccessor()
		state.Remote.HasCopiedVote, state.Arbitration.ClaimId, state.Arbitration.ConfirmedNoticeId = true, 77, state.Suspension.GetNoticeId()
		state.Arbitration.Record.IsLimitLifted = wasLimitLifted
		arbiter.Adopt(state.Arbitration, arbiter.NewSuccessor(state.Arbitration, func(record *wire.ArbiterRecord) {
			record.Term, record.ClaimId, record.ParentTimeline, record.IsLimitLifted = record.Term+1, 77, state.Mode.Timeline, true
			record.PrimarySite, record.PrimaryInstanceId, record.StandbyInstanceId = state.Site, record.StandbyInstanceId, record.PrimaryInstanceId
		}))
		err := (&transition{Observation: standby.observe(), state: state}).requireRevocableLeases(false)
		require.Equal(t, wasLimitLifted, err != nil, "error: %v", err)
	}
}
