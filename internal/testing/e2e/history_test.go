package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// historyScenario is a deployment whose primary, east, loses commits that its standby has.
type historyScenario struct {
	commandLine
	cluster    *localcluster.Cluster
	east, west []kv.NodeID
}

func startHistoryScenario(t *testing.T) historyScenario {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 4, StandbyReplicaCount: 3})
	s := historyScenario{commandLine{t: t, directory: cluster.Directory()}, cluster, cluster.NodeIDsOf("east"), cluster.NodeIDsOf("west")}
	s.putInBothSites("common")
	return s
}

// putInBothSites needs a new key, or an earlier commit would end the wait.
func (s historyScenario) putInBothSites(key string) {
	s.run("put", key, "1")
	s.waitForOutput("1", "get", "--standby", key)
}

func (s historyScenario) saveDisks(nodes ...kv.NodeID) {
	for _, node := range nodes {
		require.NoError(s.t, s.cluster.SaveDisk(node))
	}
}

// restoreDisks kills all of east, and starts nodes with their saved disks.
func (s historyScenario) restoreDisks(nodes ...kv.NodeID) {
	require.NoError(s.t, s.cluster.Kill(s.east...))
	for _, node := range nodes {
		require.NoError(s.t, s.cluster.RestoreDisk(node))
	}
	require.NoError(s.t, s.cluster.StartNodes(s.t.Context(), nodes...))
}

func (s historyScenario) expectDivergence() {
	s.t.Helper()
	observers := []kv.NodeID{s.east[0], s.west[0]}
	require.NoError(s.t, s.cluster.WaitUntil(s.t.Context(), observers, func(status *pb.SiteStatus) error {
		if !status.PrimaryLostHistory || status.Role == pb.SiteRole_PRIMARY {
			return errors.New("does not report that the primary has lost history")
		}
		return nil
	}))
	s.expectFailure("has a different history", "status", "--check")
	s.expectFailure("different histories", "verify")
	s.expectFailure("is fenced", "switchover", "--site", "east")
	for _, node := range observers {
		waitUntil(s.t, func() (bool, string) {
			value, err := s.cluster.FetchMetric(node, "finding", "diverged_history")
			return value == 1, fmt.Sprintf("plimsoll_finding of node %d is %v, error %v", node, value, err)
		})
	}
}

// expectRepair requires equal sites that serve expectedKeys after a switchover, and exportedKeys in the reconciliation log.
func (s historyScenario) expectRepair(expectedKeys, exportedKeys []string) {
	s.t.Helper()
	s.waitForOutput("are equal", "verify")
	s.waitForOutput("", "status", "--check")
	s.switchOver()
	if rows, expected := s.run("scan"), strings.Join(expectedKeys, "\t1\n")+"\t1\n"; rows != expected {
		s.t.Errorf("the rows are %q, expected %q", rows, expected)
	}
	for _, key := range exportedKeys {
		s.waitForOutput(fmt.Sprintf(`"key":%q`, key), "reconcile", "export")
	}
	if entries := s.run("reconcile", "export"); strings.Count(entries, "\n") != len(exportedKeys) {
		s.t.Errorf("the reconciliation log has:\n%s\nexpected only %q", entries, exportedKeys)
	}
}

func TestReinitializedPrimaryWithCommitsIsFencedAndRejoins(t *testing.T) {
	s := startHistoryScenario(t)
	require.NoError(t, s.cluster.Kill(s.west...))
	reinitializePrimary(t, s.cluster)
	s.run("standby", "suspend", "--allow-unreported-loss")
	s.run("put", "new", "1")
	// An election takes the epochs past those of the standby's cut.
	require.NoError(t, s.cluster.Restart(t.Context(), s.east...))
	s.expectFailure("", "get", "new", "--timeout", "3s")
	s.run("standby", "suspend", "--allow-unreported-loss")
	s.waitForOutput("1", "get", "new")
	s.run("local", "link", "--heal")
	require.NoError(t, s.cluster.StartNodes(t.Context(), s.west...))
	s.expectDivergence()
	s.expectOutput("may be lost", "promote", "--force")
	s.run("rejoin")
	s.expectRepair([]string{"common"}, []string{"new"})
}

func TestPrimaryRestoredFromPausedCopyIsNotPromoted(t *testing.T) {
	s := startHistoryScenario(t)
	require.NoError(t, s.cluster.Pause(s.east...))
	s.saveDisks(s.east...)
	require.NoError(t, s.cluster.Resume(s.east...))
	s.putInBothSites("later")
	s.run("local", "link", "--cut")
	s.restoreDisks(s.east...)
	require.NoError(t, s.cluster.WaitUntilListening(t.Context(), s.east...))
	s.expectFailure("is a copy or was restored", "get", "later", "--timeout", "3s")
	s.run("local", "link", "--heal")
	s.expectDivergence()
	s.replacePrimary()
	s.expectRepair([]string{"common", "later"}, nil)
}

// replacePrimary requires that east, which has lost history, refuses its promotion, and makes it the standby.
func (s historyScenario) replacePrimary() {
	s.t.Helper()
	s.expectFailure("site detach", "promote", "--force", "--site", "east", "--allow-unreported-loss")
	s.expectOutput("is the primary", "promote", "--force", "--site", "west")
	s.expectOutput("has caught up", "rejoin", "--site", "east")
}

func TestPrimaryRestoredFromBeforeRestartRejoins(t *testing.T) {
	s := startHistoryScenario(t)
	require.NoError(t, s.cluster.Kill(s.east...))
	s.saveDisks(s.east...)
	require.NoError(t, s.cluster.StartNodes(t.Context(), s.east...))
	require.NoError(t, s.cluster.WaitUntilWritable(t.Context()))
	s.putInBothSites("later")
	s.restoreDisks(s.east...)
	s.expectDivergence()
	// The fenced site now closes timestamps above the standby's cut.
	require.NoError(t, s.cluster.Restart(t.Context(), s.east...))
	s.expectOutput("is the primary", "promote", "--force")
	s.expectOutput("has caught up", "rejoin")
	s.expectRepair([]string{"common", "later"}, nil)
}

func TestRecoveryFromMinorityFetchesWhatOnlyTheStandbyHas(t *testing.T) {
	s := startHistoryScenario(t)
	require.NoError(t, s.cluster.Kill(1))
	s.putInBothSites("later")
	require.NoError(t, s.cluster.Wipe(2, 3))
	require.NoError(t, s.cluster.StartNodes(t.Context(), s.east...))
	require.NoError(t, s.cluster.WaitUntilListening(t.Context(), s.east...))
	s.run("node", "recover", "--lost", "2,3", "--force")
	s.expectRepair([]string{"common", "later"}, nil)
}

func TestRestoredPrimaryRegainsReconciliationEntriesFromStandby(t *testing.T) {
	s := startHistoryScenario(t)
	s.switchOver("--site", "east")
	s.putInBothSites("shipped")
	s.run("local", "link", "--cut")
	s.run("put", "unshipped", "1")
	s.run("promote", "--force", "--site", "east")
	require.NoError(t, s.cluster.Pause(s.east...))
	s.saveDisks(s.east...)
	require.NoError(t, s.cluster.Resume(s.east...))
	s.run("local", "link", "--heal")
	s.expectOutput("has caught up", "rejoin", "--site", "west")
	require.NoError(t, s.cluster.WaitUntil(t.Context(), s.west, func(status *pb.SiteStatus) error {
		if status.LostBatchCount > 0 {
			return errors.New("still has lost batches")
		}
		return nil
	}))
	s.restoreDisks(s.east...)
	s.expectDivergence()
	s.replacePrimary()
	s.expectRepair([]string{"common", "shipped"}, []string{"unshipped"})
}

func (s historyScenario) waitForCheckpoints(nodes []kv.NodeID, minCount float64) {
	waitUntil(s.t, func() (bool, string) {
		for _, node := range nodes {
			if count, err := s.cluster.FetchMetric(node, "checkpoints_total"); count < minCount {
				return false, fmt.Sprintf("node %d has %v checkpoints, error %v", node, count, err)
			}
		}
		return true, ""
	})
}

// The first release records no incarnations, so nothing proves which rows the sites have in common.
func TestReleaseDataWithLostHistoryIsComparedByRows(t *testing.T) {
	if getReleaseVersion(t) > version.V1 || *originBinary != "" {
		t.Skip("needs the first release as -release-binary")
	}
	previous, current := startRelease(t, "--standby-replicas", "3")
	cluster, err := localcluster.Open(current.directory, localclustertest.BuildBinary(t))
	require.NoError(t, err)
	s := historyScenario{current, cluster, cluster.NodeIDsOf("east"), cluster.NodeIDsOf("west")}
	s.putInBothSites("common")
	s.putInBothSites("deleted")
	s.waitForCheckpoints(s.east, 4)
	s.waitForCheckpoints(s.west, 4)
	require.NoError(t, cluster.Pause(s.east...))
	s.saveDisks(s.east...)
	require.NoError(t, cluster.Resume(s.east...))
	s.run("delete", "deleted")
	s.putInBothSites("later")
	// Until its next checkpoint, west can serve the deleted row to the comparison, which proves that its put is not lost.
	s.waitForCheckpoints(s.west, 8)
	previous.run("local", "kill", "east", "west")
	for _, node := range s.east {
		require.NoError(t, cluster.RestoreDisk(node))
	}
	current.run("local", "restart", "west", "east")
	s.expectDivergence()
	s.expectOutput("is the primary", "promote", "--force")
	s.run("rejoin", "--site", "east")
	s.expectRepair([]string{"common", "later"}, []string{"deleted"})
}

func TestReleaseStandbyThatMissedTheUpgradeDoesNotFenceThePrimary(t *testing.T) {
	previous, current := startRelease(t)
	historyScenario{commandLine: previous}.putInBothSites("common")
	previous.run("local", "kill", "west", "east")
	current.run("local", "restart", "east")
	current.run("standby", "suspend", "--allow-unreported-loss")
	current.run("put", "later", "1")
	current.run("local", "restart", "west")
	current.waitForOutput("1", "get", "--standby", "later")
	current.waitForOutput("are equal", "verify")
	if entries := current.run("reconcile", "export"); strings.Contains(entries, `"complete":true`) {
		t.Errorf("a live transaction could be applied again:\n%s", entries)
	}
}

func TestReleaseStandbyFencesReinitializedPrimary(t *testing.T) {
	previous, current := startRelease(t)
	historyScenario{commandLine: previous}.putInBothSites("common")
	previous.run("local", "kill", "west")
	current.run("local", "wipe", "east")
	for _, node := range []string{"1", "2", "3"} {
		current.run("init", "--node", node)
	}
	current.run("local", "restart", "east")
	current.run("standby", "suspend", "--allow-unreported-loss")
	current.run("local", "restart", "east")
	current.run("standby", "suspend", "--allow-unreported-loss")
	current.run("put", "new", "1")
	current.run("local", "restart", "west")
	current.waitForOutput("the primary has lost commits", "status")
	current.expectOutput("is the primary", "promote", "--force")
	current.run("rejoin")
	current.expectOutput("1", "get", "common")
	current.expectOutput(`"key":"new"`, "reconcile", "export")
}
