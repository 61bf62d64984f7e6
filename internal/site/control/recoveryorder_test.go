package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
)

func TestSurvivorThatMayHaveMissedAttachmentRefusesRecovery(t *testing.T) {
	s := newSite(t, config.Primary, 3, removeOtherSite)
	s.initial = s.initial.CloneVT()
	s.initial.Members = append(s.initial.Members, &wire.Member{Id: 100, Site: "remote"})
	s.nodes[1].isPaused, s.nodes[2].isPaused = true, true
	s.restart(s.nodes[0])
	s.advance(2 * timing.ControlWarmUpTime)
	_, err := s.nodes[0].agent.ReformGroups(&pb.ReformGroupsRequest{LostNodes: []uint32{2, 3}, AllowUnreportedLoss: true})
	require.ErrorContains(t, err, "may have missed its attachment")
}

// Node 1 is lost, and the site has no control leader. Only shards with two intact disks keep their majority.
func TestRecoveryPlanCountsUncheckedDisksAgainstMajority(t *testing.T) {
	for name, replaceDisk := range map[string]func(*testSite, *testNode){
		"restored": func(s *testSite, n *testNode) {
			n.log.Append(restorecheck.MarkRestored(n.log), nil)
			n.log.Sync()
			s.restart(n)
		},
		"empty": (*testSite).wipe,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, config.Primary, 4, removeOtherSite)
			var expected []uint32
			for shard, group := range s.initial.Shards {
				if slices.Contains(group.Nodes, 1) && slices.Contains(group.Nodes, 2) {
					expected = append(expected, uint32(shard))
				}
			}
			require.NotEmpty(t, expected)
			s.nodes[0].isPaused = true
			replaceDisk(s, s.nodes[1])
			s.advance(5 * time.Second)
			plan, err := s.nodes[2].agent.ReformGroups(&pb.ReformGroupsRequest{LostNodes: []uint32{1}, DryRun: true, AllowUnreportedLoss: true})
			require.NoError(t, err)
			require.True(t, plan.ControlGroup)
			require.Equal(t, expected, plan.MinorityShards)
		})
	}
}

// Node 1 is dead, and node 2 runs with an empty disk. The earlier disks of both have missed the recovery.
func TestRecoveryGivesUpDiskOfActiveLostNode(t *testing.T) {
	s := newSite(t, config.Primary, 3, removeOtherSite)
	stored := s.nodes[1].agent.state
	s.nodes[0].isPaused = true
	s.wipe(s.nodes[1])
	s.advance(5 * time.Second)
	for _, n := range s.nodes[1:] {
		_, err := n.agent.ReformGroups(&pb.ReformGroupsRequest{LostNodes: []uint32{1}, ActiveLostNodes: []uint32{2}, AllowUnreportedLoss: true})
		require.NoError(t, err)
	}
	s.advance(6 * time.Second)
	recovered := s.getLeader().agent.state
	require.True(t, hasMissedRecovery(1, stored, recovered))
	require.True(t, hasMissedRecovery(2, stored, recovered))
	require.False(t, hasMissedRecovery(3, stored, recovered))
}
