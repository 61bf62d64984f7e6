package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPromotionAfterLostHistoryKeepsWholeTransactions(t *testing.T) {
	const resolved = 100
	for name, test := range map[string]struct {
		rollback      Rollback
		allowsPartial bool
		// expectedFork is zero for a refusal.
		expectedFork   kv.Timestamp
		expectsPartial bool
	}{
		"kept votes above the common end": {Rollback{CommonEnd: 50, LastKeptVote: 51, Floor: 50}, false, 50, false},
		"the flag is not needed":          {Rollback{CommonEnd: 50, LastKeptVote: 51, Floor: 50}, true, 50, false},
		"only new commits above it":       {Rollback{CommonEnd: 50, LastKeptVote: 50, Floor: 90}, false, resolved, false},
		"tables above it":                 {Rollback{CommonEnd: 50, LastKeptVote: 51, Floor: 51}, false, 0, false},
		"the same with the flag":          {Rollback{CommonEnd: 50, LastKeptVote: 51, Floor: 51}, true, resolved, true},
		"a running checkpoint":            {Rollback{CommonEnd: 50, LastKeptVote: 51, IsFloorUnknown: true}, false, 0, false},
		"a silent standby":                {Rollback{UncomparedCount: 1}, false, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := &wire.SiteState{
				Version: 1, Site: "east", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
				Shards: []*wire.Placement{{}, {}}, ReplicaCount: 3,
			}
			observation := Observation{
				Shards: Shards{ResolvedTimestamp: resolved, LastCommit: 90}, Rollback: test.rollback,
				LinkSilence: time.Hour, ProcedureTime: timing.ProcedureReadinessTimeout, Random: func() uint64 { return 2 },
			}
			observation.Shards.Histories.AddVerdict(0, wire.HistoryCheck_HISTORY_LOST)
			state, observation.Shards.Histories = Advance(state, observation), HistoryChecks{}
			request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true, AllowPartialTransactions: test.allowsPartial}
			next, _, err := Start(state, request, observation)
			if test.expectedFork == 0 {
				require.ErrorContains(t, err, "run `plimsoll promote --force` on the standby")
				return
			}
			require.NoError(t, err)
			for ; next != nil; next = Advance(state, observation) {
				state = next
			}
			require.Equal(t, pb.Procedure_SUCCEEDED, state.SiteProcedure.State)
			require.Equal(t, test.expectedFork, kv.Timestamp(state.Mode.ForkTimestamp))
			require.Equal(t, test.expectsPartial, state.Mode.KeepsPartialTransactions)
		})
	}
}

func TestPrimaryRestoredToEarlierTimelineNeedsWholeCut(t *testing.T) {
	state := &wire.SiteState{
		Version: 1, Site: "east", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
		Shards: []*wire.Placement{{}, {}}, ReplicaCount: 3,
		Remote: &wire.SiteSummary{Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 200}}},
	}
	observation := Observation{
		Shards: Shards{ResolvedTimestamp: 100, LastCommit: 90}, Rollback: Rollback{CommonEnd: 50, LastKeptVote: 90, Floor: 90}, LinkSilence: time.Hour,
	}
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true}
	_, _, err := Start(Advance(state, observation), request, observation)
	require.ErrorContains(t, err, "has merged later ones")
}

func TestStandbyOfEarlierTimelineDefersToOtherStandby(t *testing.T) {
	remote := &wire.SiteSummary{Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 200}}}
	state := &wire.SiteState{
		Version: 1, Site: "west", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_STANDBY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
		Shards: []*wire.Placement{{}}, ReplicaCount: 1, Remote: remote,
	}
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}
	_, _, err := Start(state, request, Observation{Shards: Shards{ResolvedTimestamp: 100}, Cut: 100, Remote: remote})
	require.ErrorContains(t, err, "promote that site with --site")
	_, _, err = Start(state, request, Observation{Shards: Shards{ResolvedTimestamp: 100}, Cut: 100, LinkSilence: time.Hour})
	require.NoError(t, err)
}
