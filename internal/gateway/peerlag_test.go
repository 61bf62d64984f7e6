package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPeerLagIncludesItsDelay(t *testing.T) {
	env := actortest.NewEnv(1)
	a := newAdmissionControl(env, Config{NodeID: 1, ShardCount: 1, LagLimit: 10 * time.Second}, &Stats{})
	a.setSite(&wire.SiteState{
		Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY, Timeline: 7}, Members: []*wire.Member{{Id: 1}, {Id: 2}}, DeploymentVersion: uint32(version.V5),
	})
	a.lag.addSample(epochSample{epoch: 1})
	a.maybeQueryLag()
	query := actortest.Take[*wire.LagQuery](env)[0].Message
	a.answerLagQuery(2, query)
	require.Empty(t, actortest.Take[*wire.LagReport](env), "an unmeasured gateway has answered")

	a.receiveLagReport(&wire.LagReport{Query: &wire.LagQuery{Nonce: query.Nonce + 1}})
	require.False(t, a.isLagAdmissible(), "the report is for another process or timeline")

	query.SendTimeNs -= int64(2 * time.Second)
	a.receiveLagReport(&wire.LagReport{Query: query, LagNs: int64(5 * time.Second)})
	require.True(t, a.isLagAdmissible())
	require.Equal(t, 7100*time.Millisecond, a.lag.getAge(0, env.Now()))
}
