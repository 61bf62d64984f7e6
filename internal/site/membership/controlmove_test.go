package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// startControlMove returns a site that is about to move only its control group, from nodes 1, 2 and 3 to target.
func startControlMove(t *testing.T, deploymentVersion version.Deployment, target ...uint32) *siteTest {
	s := newSiteTest(t, 5, 3)
	s.State.DeploymentVersion, s.State.MembershipProcedure = uint32(deploymentVersion), &pb.Procedure{State: pb.Procedure_RUNNING}
	s.State.MembershipTarget = &wire.MembershipTarget{Shards: s.State.Shards, Control: &wire.Placement{Nodes: target}}
	return s
}

// requirePreviousControlVoters runs AdvanceChange once, while the control group has voters.
func (s *siteTest) requirePreviousControlVoters(voters, expected []uint32) {
	s.Helper()
	s.voters[len(s.voters)-1] = voters
	if next := s.AdvanceChange(); next != nil {
		s.State = next
	}
	require.Equal(s, expected, s.State.Control.PreviousVoters, "with the voters %v and the nodes %v", voters, s.State.Control.Nodes)
}

func TestControlPlacementListsVotersThroughoutMove(t *testing.T) {
	initial := []uint32{1, 2, 3}
	for name, steps := range map[string][][]uint32{
		"replacement": {initial, {1, 2, 3, 4}, {1, 2, 4}},
		"addition":    {initial, {1, 2, 3, 4}},
		"removal":     {initial, {1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			target := steps[len(steps)-1]
			s := startControlMove(t, version.V5, target...)
			for _, voters := range steps[:len(steps)-1] {
				s.requirePreviousControlVoters(voters, initial)
			}
			s.requirePreviousControlVoters(target, nil)
			require.Nil(t, s.State.MembershipTarget)
		})
	}
	t.Run("finalization", func(t *testing.T) {
		s := startControlMove(t, version.V4, 1, 2, 4)
		s.requirePreviousControlVoters(initial, nil)
		s.requirePreviousControlVoters(initial, nil)
		s.State.DeploymentVersion = uint32(version.V5)
		s.requirePreviousControlVoters(initial, initial)
	})
	t.Run("promotion of an abandoned learner", func(t *testing.T) {
		s := startControlMove(t, version.V5, 1, 2, 4)
		s.requirePreviousControlVoters(initial, initial)
		s.State.MembershipTarget.Control.Nodes = []uint32{1, 2, 5}
		s.requirePreviousControlVoters(initial, initial)
		s.requirePreviousControlVoters([]uint32{1, 2, 3, 4}, []uint32{1, 2, 3, 4})
	})
	t.Run("restored previous voters", func(t *testing.T) {
		s, log := startControlMove(t, version.V5, 1, 2), memlog.New()
		s.State.Mode = &wire.Mode{Role: wire.Role_ROLE_PRIMARY}
		s.State.Control = &wire.Placement{Nodes: []uint32{1, 2}, PreviousVoters: []uint32{1}}
		log.Append(restorecheck.MarkRestored(log), nil)
		log.Sync()
		s.Restore = restorecheck.NewChecker(log, s.Detector, 1, 1, false)
		s.requirePreviousControlVoters([]uint32{1, 2}, []uint32{1})
		s.requirePreviousControlVoters([]uint32{2}, []uint32{1})
	})
}

func TestChangeListsSoleVoterOfRecoveredShard(t *testing.T) {
	s := startControlMove(t, version.V5, 1, 2, 4)
	s.State.Mode = &wire.Mode{Role: wire.Role_ROLE_PRIMARY}
	s.voters[0] = s.State.Shards[0].Nodes[:1]
	next := s.AdvanceChange()
	require.Equal(t, s.voters[0], next.Shards[0].PreviousVoters)
	require.Equal(t, s.State.Shards[0].Nodes, next.Shards[0].Nodes)
	require.Empty(t, next.Shards[1].PreviousVoters)
}
