//go:build slow

package conformance

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

const (
	slowBytesPerSecond = 256 << 10
	// shortTimeout is no longer than a new client's wait for the second site.
	shortTimeout = 2 * time.Second
)

// newRandomPut returns a put whose value takes duration on the slow link.
func newRandomPut(key string, duration time.Duration) step {
	put := step{Op: "put", Key: []byte(key), Value: make([]byte, int(duration.Seconds()*slowBytesPerSecond))}
	_, _ = rand.Read(put.Value) // It never fails.
	return put
}

func TestSlowLink(t *testing.T) {
	runForEachClient(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true}, func(t *testing.T, f fixture) {
		t.Helper()
		put := newRandomPut("document", 6*time.Second)
		watch := request{Op: "watch", position: f.runSteps(t, "commit", newPut("start", "")).position, Count: 1}
		f.runSteps(t, "commit", put)
		t.Run("UndeliverableBatch", func(t *testing.T) { f.testUndeliverableBatch(t, watch, len(put.Value)) })
		f.cluster.bytesPerSecond.Store(slowBytesPerSecond)
		for _, call := range []request{{Op: "commit", Steps: []step{put}}, watch, {Op: "view", Steps: []step{newGet("document")}}} {
			t.Run(call.Op, func(t *testing.T) {
				initialByteCount := f.cluster.byteCount.Load()
				f.requireSuccess(t, call)
				// The value must cross the link. A busy machine can silence the proxy, and so cause one repetition.
				copyCount := float64(f.cluster.byteCount.Load()-initialByteCount) / float64(len(put.Value))
				require.InDelta(t, 1.75, copyCount, 0.75)
			})
		}
		t.Run("OneShot", f.testSlowOneShot)
	})
}

// testUndeliverableBatch requires that a feed fails if every connection ends before its next batch has arrived.
func (f fixture) testUndeliverableBatch(t *testing.T, watch request, batchBytes int) {
	t.Helper()
	consumer := f.openWithShortTimeout(t)
	f.cluster.maxReplyBytes.Store(int64(batchBytes / 2))
	defer f.cluster.maxReplyBytes.Store(0)
	startTime := time.Now()
	reply := consumer.sendRequest(watch)
	require.Equal(t, "unavailable", reply.Error, reply.Message)
	require.Less(t, time.Since(startTime), callTimeout)
}

// testSlowOneShot commits a transaction whose upload outlasts any ID that the client chooses.
func (f fixture) testSlowOneShot(t *testing.T) {
	steps := []step{newRandomPut("slow", 12*time.Second), newAdd("slow-count", 1)}
	reply := f.requireSuccess(t, request{Op: "commit", Steps: steps, TimeoutMs: poller.Timeout.Milliseconds()})
	require.Len(t, reply.TransactionID, len(client.TransactionID{}))
	requireReads(t, f.runSteps(t, "view", newGet("slow-count")), "slow-count=1")
}

// openWithShortTimeout repeats the open, because a process that has just started may need longer on a busy machine.
func (f fixture) openWithShortTimeout(t *testing.T) *driver {
	t.Helper()
	opened, open := startDriver(t, f.driverCommand), f.cluster.openRequest
	open.TimeoutMs = shortTimeout.Milliseconds()
	opened.waitForSuccess(t, open)
	return opened
}

func TestNodeFaults(t *testing.T) {
	runForEachClient(t, localcluster.Options{StandbyReplicaCount: 3, Debug: config.Debug{FaultControls: true}}, func(t *testing.T, f fixture) {
		t.Helper()
		t.Run("SilentNode", f.testSilentNode)
		t.Run("IsolatedNode", f.testIsolatedNode)
	})
}

// testSilentNode pauses a node while the client still routes to it, and then opens another client.
func (f fixture) testSilentNode(t *testing.T) {
	paused := f.cluster.NodeIDsOf(localcluster.East)[1]
	require.NoError(t, f.cluster.Pause(paused))
	var readers sync.WaitGroup
	for index := range 24 {
		readers.Go(func() {
			reply := f.sendRequest(request{Op: "view", Steps: []step{newGet(fmt.Sprint("silent/", index))}, TimeoutMs: callTimeout.Milliseconds() / 2})
			assert.Empty(t, reply.Error, reply.Message)
		})
	}
	readers.Wait()
	f.openWithShortTimeout(t).runSteps(t, "view", newGet("silent"))
	require.NoError(t, f.cluster.Resume(paused))
	require.NoError(t, f.cluster.WaitUntilSynchronized(t.Context()))
}

// testIsolatedNode requires an update whose snapshot would expire if a third of its reads went to the isolated node.
func (f fixture) testIsolatedNode(t *testing.T) {
	ids := f.cluster.NodeIDs()
	require.NoError(t, f.cluster.SetFaults(t.Context(), faults.Set{DropTo: ids[1:], DropFrom: ids[1:]}, ids[0]))
	var steps []step
	for index := range 400 {
		steps = append(steps, newGet(fmt.Sprint("isolated/", index)))
	}
	f.waitForSuccess(t, request{Op: "update", Steps: slices.Concat(steps, []step{newPut("isolated", "")})})
}
