//go:build slow

package conformance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var standbyDurabilityStep = step{Op: "set_standby_durability"}

// TestDurability has a witness, which keeps the primary serving while the link is cut, and a lag limit that outlasts that.
func TestDurability(t *testing.T) {
	options := localcluster.Options{HasWitness: true, PrimaryNodeCount: 1, StandbyNodeCount: 1, LagLimit: 2 * callTimeout}
	runForEachClient(t, options, func(t *testing.T, f fixture) {
		t.Helper()
		f.waitForCommand(t, "status", "--check")
		f.waitForCommand(t, "policy", "set", "--prefix", "durable/", "--durability", "standby")
		t.Run("ConnectedStandby", func(t *testing.T) { f.requireDurability(t, "standby") })
		t.Run("SilentStandby", f.testSilentStandby)
		t.Run("LiftedLimit", func(t *testing.T) {
			f.waitForCommand(t, "standby", "suspend")
			f.requireDurability(t, "primary")
		})
		t.Run("LostTransactions", f.testLostTransactions)
	})
}

// requireDurability checks each way to ask for the standby.
func (f fixture) requireDurability(t *testing.T, expected string) {
	t.Helper()
	for _, call := range []request{
		{Op: "commit", Steps: []step{standbyDurabilityStep, newPut("other", "1")}},
		{Op: "commit", Steps: []step{standbyDurabilityStep, newRangeDelete("a", "b")}},
		{Op: "update", Steps: []step{newStep("append", "other", "2"), standbyDurabilityStep}},
		{Op: "update", Steps: []step{standbyDurabilityStep, newGet("other")}},
		{Op: "commit", Steps: []step{newPut("durable/1", "1")}},
		{Op: "update", Steps: []step{newLock("durable/1"), newPut("other", "3")}},
	} {
		require.Equal(t, expected, f.requireSuccess(t, call).Durability, "%+v", call)
	}
	require.Empty(t, f.runSteps(t, "commit", newPut("other", "4")).Durability)
}

func (f fixture) testSilentStandby(t *testing.T) {
	f.waitForCommand(t, "local", "link", "--cut")
	sendBriefly := func(op string, steps ...step) response {
		return f.sendRequest(request{Op: op, Steps: steps, TimeoutMs: 2 * time.Second.Milliseconds()})
	}
	for _, reply := range []response{
		sendBriefly("commit", standbyDurabilityStep, newPut("request/1", "invoice")),
		sendBriefly("update", newLock("durable/counter"), newPut("durable/counter", "1")),
		// These repeats find the row of an earlier call, and write nothing.
		sendBriefly("update", standbyDurabilityStep, newGet("request/1")),
		sendBriefly("update", newGet("durable/counter")),
		sendBriefly("update", newScan("durable/", 0, false)),
		sendBriefly("update", newLock("durable/counter"), step{Op: "fail"}),
	} {
		require.Equal(t, "outcome_unknown", reply.Error, reply.Message)
	}
	require.Equal(t, "unavailable", sendBriefly("view", newGet("durable/counter")).Error)
	require.NotEqual(t, "condition_failed", sendBriefly("commit", newStep("require_absent", "durable/counter", "")).Error)

	// The wait holds no lock, and neither other prefixes nor confirmed rows wait.
	require.Equal(t, "outcome_unknown", sendBriefly("update", newLock("durable/counter"), newStep("append", "durable/counter", "2"), newPut("second", "1")).Error)
	requireReads(t, f.runSteps(t, "update", newGet("second", "durable/1")), "second=1 durable/1=1")
	f.runSteps(t, "commit", newPut("other", "5"))
}

// testLostTransactions promotes the standby while the link is still cut.
func (f fixture) testLostTransactions(t *testing.T) {
	lost, east := f.runSteps(t, "commit", newPut("lost", "1")), f.cluster.NodeIDsOf(localcluster.East)
	require.NoError(t, f.cluster.Kill(east...))
	f.waitForCommand(t, "promote", "--force", "--site", localcluster.West)
	kept := f.runSteps(t, "commit", newPut("kept", "1"))
	find := request{Op: "find_lost", TransactionIDs: [][]byte{kept.TransactionID, lost.TransactionID, lost.TransactionID}}
	require.NotEmpty(t, f.requireSuccess(t, find).IncompleteReason)
	f.waitForCommand(t, "local", "link", "--heal")
	require.NoError(t, f.cluster.StartNodes(t.Context(), east...))
	f.waitForCommand(t, "rejoin", "--site", localcluster.East)
	poller.WaitUntil(t, "the log is complete", func() bool { return f.requireSuccess(t, find).IncompleteReason == "" })
	expected := feedTransaction{TransactionID: lost.TransactionID, Mutations: []step{newPut("lost", "1")}, State: "pending"}
	require.Equal(t, []feedTransaction{expected}, f.requireSuccess(t, find).Transactions)
}
