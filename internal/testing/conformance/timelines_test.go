//go:build slow

package conformance

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// TestTimelines needs a witness, and so has a deployment of its own. Its lag limit outlasts the cut link on a slow machine.
func TestTimelines(t *testing.T) {
	options := localcluster.Options{HasWitness: true, PrimaryNodeCount: 1, StandbyNodeCount: 1, LagLimit: callTimeout}
	runForEachClient(t, options, func(t *testing.T, f fixture) {
		t.Helper()
		f.waitForCommand(t, "status", "--check")
		t.Run("WaitAfterRead", f.testWaitAfterRead)
		t.Run("Siblings", f.testSiblings)
	})
}

func TestAutomaticFailover(t *testing.T) {
	options := localcluster.Options{HasWitness: true, PrimaryNodeCount: 1, StandbyNodeCount: 1, AutoFailoverDelay: timing.MinAutoFailoverDelay}
	runForEachClient(t, options, func(t *testing.T, f fixture) {
		t.Helper()
		feed := f.startFeedCheck(t, "failover/")
		feed.commitNext(t)
		confirmed := f.runSteps(t, "commit", newPut("confirmed", "1"))
		f.requireSuccess(t, request{Op: "wait_for_standby", position: confirmed.position})
		f.waitForCommand(t, "status", "--check")
		require.NoError(t, f.cluster.Kill(f.cluster.NodeIDsOf(localcluster.East)...))
		reply := f.runSteps(t, "update", newStep("append", "confirmed", "2"))
		requireReads(t, reply, "confirmed=1")
		require.NotEqual(t, confirmed.Timeline, reply.Timeline)
		feed.requireDelivery(t)
	})
}

// TestStandbyReadAfterRevert reverts both sites to below a standby read. Its reads end before a standby's wait for that timestamp does.
func TestStandbyReadAfterRevert(t *testing.T) {
	runForEachClient(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1}, func(t *testing.T, f fixture) {
		t.Helper()
		ctx, ids := t.Context(), f.cluster.NodeIDs()
		require.NoError(t, f.cluster.Kill(ids...))
		require.NoError(t, errors.Join(f.cluster.SaveDisk(ids[0]), f.cluster.SaveDisk(ids[1]), f.cluster.StartNodes(ctx, ids...)))
		// Each election skips a range of epochs, which the reverted primary needs minutes to reach.
		for range 3 {
			require.NoError(t, f.cluster.Restart(ctx, ids[0]))
			f.requireSuccess(t, request{Op: "wait_for_standby", position: f.runSteps(t, "commit", newPut("reverted", "")).position})
		}
		require.NoError(t, f.cluster.Kill(ids...))
		require.NoError(t, errors.Join(f.cluster.RollBackDisk(ids[0]), f.cluster.RollBackDisk(ids[1]), f.cluster.StartNodes(ctx, ids...)))
		read := request{Op: "view", Standby: true, AnyAge: true, Steps: []step{newGet("reverted")}, TimeoutMs: time.Second.Milliseconds() / 2}
		poller.WaitUntil(t, "a standby read reports the rollback", func() bool {
			reply := f.sendRequest(read)
			require.Contains(t, []string{"unavailable", "history_diverged"}, reply.Error, reply.Message)
			return reply.Error == "history_diverged"
		})
		read.TimeoutMs = 0
		requireReads(t, f.requireSuccess(t, read), "")
	})
}

func TestStaleStandbyNeedsAcceptableAge(t *testing.T) {
	runForEachClient(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, LagLimit: 3 * time.Second}, func(t *testing.T, f fixture) {
		t.Helper()
		wait := request{Op: "wait_for_standby", position: f.runSteps(t, "commit", newPut("key", "value")).position}
		f.requireSuccess(t, wait)
		snapshot := f.requireSuccess(t, request{Op: "open_snapshot", Standby: true, MaxAgeMs: time.Minute.Milliseconds()})
		f.waitForCommand(t, "local", "link", "--cut")
		steps := []step{newGet("key")}
		poller.WaitUntil(t, "the standby refuses a read", func() bool {
			return f.sendRequest(request{Op: "view", Standby: true, Steps: steps}).Error == "standby_behind"
		})
		for _, op := range []string{"view", "open_snapshot"} {
			require.Equal(t, "standby_behind", f.sendRequest(request{Op: op, Standby: true, Steps: steps}).Error)
			require.Equal(t, "standby_behind", f.sendRequest(request{Op: op, Standby: true, Steps: steps, MaxAgeMs: 1000}).Error)
			f.requireSuccess(t, request{Op: op, Standby: true, Steps: steps, MaxAgeMs: time.Hour.Milliseconds()})
			f.requireSuccess(t, request{Op: op, Standby: true, Steps: steps, AnyAge: true})
		}
		requireReads(t, f.requireSuccess(t, request{Op: "read_snapshot", Snapshot: snapshot.ID, Steps: steps}), "key=value")
		f.requireSuccess(t, wait)
	})
}

func (f fixture) waitForCommand(t *testing.T, arguments ...string) {
	t.Helper()
	poller.WaitForSuccess(t, "plimsoll "+arguments[0]+" succeeds", func() error {
		_, err := f.cluster.runCommand(t, arguments...)
		return err
	})
}

// testWaitAfterRead repeats a transaction that finds its idempotency key, and so writes nothing.
func (f fixture) testWaitAfterRead(t *testing.T) {
	f.waitForCommand(t, "local", "link", "--cut")
	f.runSteps(t, "commit", newPut("idempotency-key", "invoice"))
	repeat := f.runSteps(t, "update", newGet("idempotency-key"))
	require.Zero(t, repeat.Timestamp)
	wait := request{Op: "wait_for_standby", position: repeat.position, TimeoutMs: time.Second.Milliseconds()}
	require.Equal(t, "unavailable", f.sendRequest(wait).Error)
	f.waitForCommand(t, "local", "link", "--heal")
	f.requireSuccess(t, request{Op: "wait_for_standby", position: repeat.position})
	requireReads(t, f.requireSuccess(t, request{Op: "view", Standby: true, Steps: []step{newGet("idempotency-key")}}), "idempotency-key=invoice")
}

// testSiblings promotes west, isolates it from the other arbiters, and promotes east again. The client reaches both.
func (f fixture) testSiblings(t *testing.T) {
	east := f.cluster.NodeIDsOf(localcluster.East)
	f.waitForCommand(t, "status", "--check")
	require.NoError(t, f.cluster.Kill(east...))
	f.waitForCommand(t, "promote", "--force", "--site", localcluster.West)
	lostCommit := f.runSteps(t, "commit", newPut("sibling", "west"))
	lostRead := f.runSteps(t, "update", newGet("sibling"))
	snapshot := f.requireSuccess(t, request{Op: "open_snapshot"})
	feedReplies := make(chan response, 1)
	go func() {
		feedReplies <- f.sendRequest(request{Op: "watch", position: lostCommit.position, Prefix: []byte("absent"), Count: 1, TimeoutMs: poller.Timeout.Milliseconds()})
	}()

	f.waitForCommand(t, "local", "link", "--cut")
	f.waitForCommand(t, "local", "link", "--cut", "--between", "west,witness")
	require.NoError(t, f.cluster.StartNodes(t.Context(), east...))
	poller.WaitUntil(t, "east is fenced", func() bool {
		status, _ := f.cluster.FetchStatus(t.Context(), east[0])
		return status.GetRole() == pb.SiteRole_FENCED
	})
	f.waitForCommand(t, "promote", "--force", "--site", localcluster.East)
	// A commit that west has received without a lease may have an unknown outcome.
	requireReads(t, f.runSteps(t, "view", newGet("sibling")), "")
	require.NotEqual(t, lostCommit.Timeline, f.runSteps(t, "commit", newPut("sibling", "east")).Timeline)
	require.Equal(t, "history_diverged", (<-feedReplies).Error)

	requireExpiry := func() {
		for _, call := range []request{
			{Op: "wait_for_standby", position: lostCommit.position}, {Op: "wait_for_standby", position: lostRead.position},
			{Op: "read_snapshot", Snapshot: snapshot.ID, Steps: []step{newGet("sibling")}},
		} {
			reply := f.sendRequest(call)
			require.Equal(t, "snapshot_expired", reply.Error, "%s: %s", call.Op, reply.Message)
		}
	}
	requireExpiry()
	f.waitForCommand(t, "local", "link", "--reset", "--between", "east,west,witness")
	f.waitForCommand(t, "rejoin", "--site", localcluster.West)
	f.requireSuccess(t, request{Op: "wait_for_standby", position: f.runSteps(t, "commit", newPut("rejoined", "")).position})
	requireExpiry()
}
