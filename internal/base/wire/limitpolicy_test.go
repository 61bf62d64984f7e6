package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestEveryLimitStateHasPolicyAndTimestamps(t *testing.T) {
	const cut, watermark = 10, 30
	cases := map[LimitState]struct {
		policy                LimitPolicy
		irrevocable, frontier kv.Timestamp
	}{
		LimitState_LIMIT_ENFORCED:         {LimitEnforced, cut, cut},
		LimitState_LIMIT_AWAITING_STANDBY: {LimitEnforced, cut, cut},
		LimitState_LIMIT_SUSPENDED:        {LimitLifted, cut, watermark},
		LimitState_LIMIT_CATCHING_UP:      {LimitLifted, cut, watermark},
		LimitState_LIMIT_FIRST_COPY:       {LimitLifted, cut, watermark},
		LimitState_LIMIT_NO_STANDBY:       {LimitWithoutStandby, watermark, watermark},
	}
	require.Len(t, cases, len(LimitState_name), "a new LimitState needs a policy")
	progress := &SiteProgress{Cut: cut, Watermark: watermark}
	for limit, expected := range cases {
		for _, reason := range []string{"", "any text"} {
			policy := (&SiteState{LimitState: limit, LimitLiftedReason: reason}).GetLimitPolicy()
			require.Equal(t, expected.policy, policy, limit)
			require.Equal(t, expected.irrevocable, policy.GetIrrevocableTimestamp(progress), limit)
			require.Equal(t, expected.frontier, policy.GetFrontier(progress), limit)
			require.Zero(t, policy.GetFrontier(nil), limit)
		}
	}
}

func TestUnknownLimitStateIsEnforced(t *testing.T) {
	require.True(t, (&SiteState{LimitState: 1000}).IsLimitEnforced())
	require.True(t, (*SiteState)(nil).IsLimitEnforced())
}

func TestSiteThatLearnsOfOtherSiteHasLiftedLimit(t *testing.T) {
	state := &SiteState{Site: "east", LimitState: LimitState_LIMIT_NO_STANDBY, Members: []*Member{{Id: 1, Site: "east"}}}
	require.Equal(t, LimitWithoutStandby, state.GetLimitPolicy())
	state.Members = append(state.Members, &Member{Id: 4, Site: "west"})
	require.Equal(t, LimitLifted, state.GetLimitPolicy())
}
