package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRecoveryForksAtOrAboveConfirmedCut(t *testing.T) {
	const complete = 50
	for name, test := range map[string]struct {
		hold           *wire.RecoveryHold
		rollback       Rollback
		hasFetchFailed bool
		// expectedError is empty for a fork at complete.
		expectedError string
	}{
		"at the cut":           {hold: &wire.RecoveryHold{Cut: complete}, rollback: Rollback{Floor: complete}},
		"below it":             {hold: &wire.RecoveryHold{Cut: 51}, expectedError: "are fetching"},
		"a failed fetch":       {hold: &wire.RecoveryHold{Cut: 51}, hasFetchFailed: true, expectedError: "cannot get those"},
		"an unchecked standby": {hold: &wire.RecoveryHold{Cut: 1, IsUnchecked: true}, expectedError: "neither site knows"},
		"a silent standby":     {expectedError: "has not reported its cut"},
		"tables above it":      {hold: &wire.RecoveryHold{}, rollback: Rollback{Floor: 51}, expectedError: "has merged later ones"},
		"a running checkpoint": {hold: &wire.RecoveryHold{}, rollback: Rollback{IsFloorUnknown: true}, expectedError: "have not stopped"},
	} {
		t.Run(name, func(t *testing.T) {
			timelines := []*wire.Timeline{{Id: 1}}
			state := &wire.SiteState{
				Mode: &wire.Mode{Timeline: 1}, Timelines: timelines, Members: []*wire.Member{{Site: "west"}},
				Remote: &wire.SiteSummary{Role: wire.Role_ROLE_STANDBY, Timelines: timelines, RecoveryHold: test.hold},
			}
			recovered := Recovered{Count: 1, CompleteUpTo: complete, HasFetchFailed: test.hasFetchFailed}
			observation := Observation{Shards: Shards{ResolvedTimestamp: 100, Recovered: recovered}, Rollback: test.rollback}
			fork, err := (&transition{Observation: observation, state: state}).findRecoveryFork()
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.EqualValues(t, complete, fork)
		})
	}
}

func TestStandbyRemembersCutThatItHasLost(t *testing.T) {
	_, west := newSites(t)
	west.state.DeploymentVersion = uint32(version.V4)
	observation := west.observe()
	observation.PrimaryCut = observation.Shards.ResolvedTimestamp + 1
	state := Advance(west.state, observation)
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true}
	observation.PrimaryCut = 0
	_, _, err := Start(state, request, observation)
	require.ErrorContains(t, err, DetachAdvice)
	observation.Shards.ResolvedTimestamp++
	_, _, err = Start(state, request, observation)
	require.NoError(t, err)
}

func TestPrimaryRestoredToEarlierTimelineIsNotPromoted(t *testing.T) {
	state := &wire.SiteState{
		Version: 1, Site: "east", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
		Shards: []*wire.Placement{{}, {}}, ReplicaCount: 3,
		Remote: &wire.SiteSummary{Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 200}}},
	}
	observation := Observation{
		Shards: Shards{ResolvedTimestamp: 100, LastCommit: 90}, LinkSilence: time.Hour,
	}
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true}
	_, _, err := Start(Advance(state, observation), request, observation)
	require.ErrorContains(t, err, DetachAdvice)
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
