package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// Nodes 1 and 2 are rolled back without a trace and commit a key, while node 3 keeps the lost history.
func TestThirdNodeReturnsToRolledBackMajority(t *testing.T) {
	// electionDuration lets node 3 win the elections for which it has the higher term.
	const electionDuration = 3 * time.Second
	for _, test := range []struct {
		name, leaveCommand, returnCommand string
		stopsSecondNode                   bool
	}{
		{"paused", "pause", "resume", false},
		{"paused with another node down", "pause", "resume", true},
		{"killed with another node down", "kill", "restart", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startHistoryScenario(t)
			require.NoError(t, s.cluster.Kill(s.east...))
			s.saveDisks(1, 2)
			// Each start skips terms, so the lost history is likely to have the higher ones.
			for _, key := range []string{"later1", "later2"} {
				s.run("local", "restart", "east")
				require.NoError(t, s.cluster.WaitUntilWritable(t.Context()))
				s.putInBothSites(key)
				require.NoError(t, s.cluster.Kill(1, 2))
			}
			s.run("local", test.leaveCommand, "3")
			s.run("local", "link", "--cut")
			for _, node := range s.east[:2] {
				require.NoError(t, s.cluster.RollBackDisk(node))
			}
			require.NoError(t, s.cluster.StartNodes(t.Context(), 1, 2))
			s.waitForOutput("", "standby", "suspend", "--allow-unreported-loss")
			s.run("put", "new", "1")

			if test.stopsSecondNode {
				require.NoError(t, s.cluster.Kill(2))
			}
			s.run("local", test.returnCommand, "3")
			time.Sleep(electionDuration)
			require.NoError(t, s.cluster.StartNodes(t.Context(), 2))
			s.run("local", "link", "--heal")
			s.expectDivergence()
			s.expectOutput("is the primary", "promote", "--force")
			s.expectOutput("has caught up", "rejoin")
			s.expectRepair([]string{"common", "later1", "later2"}, []string{"new"})
		})
	}
}

// The lost history moves the shard and the control group off nodes 2 and 3, which are then rolled back and commit a key.
func TestSiteWithTwoMajoritiesIsFencedAndNotPromoted(t *testing.T) {
	rolledBack, others := []kv.NodeID{2, 3}, []kv.NodeID{1, 4, 5}
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 1, PrimaryNodeCount: 5, OmitStandby: true, RereplicationDelay: new(time.Second)})
	s := historyScenario{commandLine: commandLine{t: t, directory: cluster.Directory()}, cluster: cluster}
	s.run("verify")
	require.NoError(t, cluster.Pause(rolledBack...))
	s.saveDisks(rolledBack...)
	require.NoError(t, cluster.Resume(rolledBack...))
	for _, node := range rolledBack {
		require.NoError(t, cluster.Kill(node))
		require.NoError(t, cluster.WaitUntil(t.Context(), others, func(status *pb.SiteStatus) error {
			if !status.Available || slices.Contains(status.Shards[0].Voters, uint32(node)) || status.MembershipProcedure.GetState() != pb.Procedure_SUCCEEDED {
				return fmt.Errorf("the replicas of node %d have not moved", node)
			}
			return nil
		}))
	}
	s.run("put", "later", "1")
	require.NoError(t, cluster.Kill(others...))
	for _, node := range rolledBack {
		require.NoError(t, cluster.RollBackDisk(node))
	}
	require.NoError(t, cluster.StartNodes(t.Context(), rolledBack...))
	s.waitForOutput("", "standby", "suspend", "--allow-unreported-loss")
	s.waitForOutput("", "put", "new", "1")

	require.NoError(t, cluster.StartNodes(t.Context(), others...))
	err := cluster.WaitUntil(t.Context(), cluster.NodeIDsOf("east"), func(status *pb.SiteStatus) error {
		if status.Role != pb.SiteRole_FENCED {
			return fmt.Errorf("the role is %v", status.Role)
		}
		return nil
	})
	require.NoError(t, err)
	s.expectFailure("two majorities", "status", "--check")
	s.expectFailure("site detach", "promote", "--force", "--site", "east", "--allow-unreported-loss")
}
