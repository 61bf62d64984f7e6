package e2e

import (
	"testing"
	"time"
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
			requireNoError(t, s.cluster.Kill(s.east...))
			s.saveDisks(1, 2)
			// Each start skips terms, so the lost history is likely to have the higher ones.
			for _, key := range []string{"later1", "later2"} {
				s.run("local", "restart", "east")
				requireNoError(t, s.cluster.WaitUntilWritable(t.Context()))
				s.putInBothSites(key)
				requireNoError(t, s.cluster.Kill(1, 2))
			}
			s.run("local", test.leaveCommand, "3")
			s.run("local", "link", "--cut")
			for _, node := range s.east[:2] {
				requireNoError(t, s.cluster.RollBackDisk(node))
			}
			requireNoError(t, s.cluster.StartNodes(t.Context(), 1, 2))
			s.waitForOutput("", "standby", "suspend")
			s.run("put", "new", "1")

			if test.stopsSecondNode {
				requireNoError(t, s.cluster.Kill(2))
			}
			s.run("local", test.returnCommand, "3")
			time.Sleep(electionDuration)
			requireNoError(t, s.cluster.StartNodes(t.Context(), 2))
			s.run("local", "link", "--heal")
			s.expectDivergence()
			s.waitForOutput("is the primary", "promote", "--force")
			s.waitForOutput("has caught up", "rejoin")
			s.expectRepair([]string{"common", "later1", "later2"}, []string{"new"})
		})
	}
}
