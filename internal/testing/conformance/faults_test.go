//go:build slow

package conformance

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker/recorder"
	"github.com/jinhai-freight/plimsoll/internal/harness/linkemu"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
	"github.com/jinhai-freight/plimsoll/internal/testing/testseed"
)

const (
	sessionCount = 6
	// Consecutive operations share a group of objects, which bounds the size of each.
	operationsPerGroup = 40
	// The first listCount objects of a group are keys that list their writers. The last is a range with one row per writer.
	listCount   = 3
	objectCount = listCount + 1
	// progressCommitCount is the number of commits that the client must make after each fault.
	progressCommitCount = 20
	operationTimeout    = 6 * time.Second
	operationInterval   = 20 * time.Millisecond
)

// historyRecorder runs random operations through a driver, and records them for package checker.
type historyRecorder struct {
	*driver
	// clock only converts times.
	clock       *recorder.Recorder
	commitCount atomic.Int64
	random      *rand.Rand

	mutex   sync.Mutex
	history checker.History
}

func formatObjectKey(object checker.Object) string {
	return fmt.Sprintf("history/%d.%d/", object.Group, object.Index)
}

func (r *historyRecorder) newObjectRead(object checker.Object) step {
	if object.Index < listCount {
		return newGet(formatObjectKey(object))
	}
	return newScan(formatObjectKey(object), 0, r.random.IntN(2) == 0)
}

func (r *historyRecorder) buildGroupView(group int, standby bool) (call request, objects []checker.Object) {
	call = request{Op: "view", Standby: standby, AnyAge: standby}
	for _, index := range r.random.Perm(objectCount) {
		object := checker.Object{Group: group, Index: index}
		call.Steps, objects = append(call.Steps, r.newObjectRead(object)), append(objects, object)
	}
	return call, objects
}

// buildWrite returns a transaction and the objects that it reads, and adds its writes to operation.
func (r *historyRecorder) buildWrite(id int, operation *checker.Operation) (call request, reads []checker.Object) {
	group, order := id/operationsPerGroup, r.random.Perm(objectCount)
	written := order[:1+r.random.IntN(2)]
	if call.Op = "update"; r.random.IntN(4) == 0 {
		call.Op, written = "commit", []int{listCount}
	} else {
		// A read of an object that is not written exposes write skew.
		reads = append(reads, checker.Object{Group: group, Index: order[objectCount-1]})
		call.Steps = append(call.Steps, r.newObjectRead(reads[0]))
	}
	for _, index := range written {
		object := checker.Object{Group: group, Index: index}
		op, key := "append", formatObjectKey(object)
		switch {
		case index == listCount:
			op, key = "put", key+strconv.Itoa(id)
		case r.random.IntN(3) == 0:
			call.Steps, reads = append(call.Steps, newLock(key)), append(reads, object, object)
		default:
			reads = append(reads, object)
		}
		call.Steps = append(call.Steps, newStep(op, key, fmt.Sprint(" ", id)))
		operation.Writes, operation.Keys = append(operation.Writes, object), append(operation.Keys, key)
	}
	return call, reads
}

func decodeReads(t *testing.T, objects []checker.Object, reply response) (reads []checker.Read) {
	t.Helper()
	if !assert.Len(t, reply.Reads, len(objects)) {
		return nil
	}
	for index, rows := range reply.Reads {
		read := checker.Read{Object: objects[index]}
		for _, stored := range rows {
			for field := range strings.FieldsSeq(string(stored.Value)) {
				writer, err := strconv.Atoi(field)
				assert.NoError(t, err)
				read.Writers = append(read.Writers, checker.OperationID(writer))
			}
		}
		reads = append(reads, read)
	}
	return reads
}

func (r *historyRecorder) getTime() time.Duration { return r.clock.ConvertTime(time.Now()) }

func (r *historyRecorder) runOperation(t *testing.T, standby bool) {
	r.mutex.Lock()
	id := len(r.history.Operations)
	r.history.Operations = append(r.history.Operations, checker.Operation{})
	r.mutex.Unlock()

	operation := checker.Operation{IsStandby: standby, Outcome: checker.Aborted}
	call, objects := r.buildGroupView(max(0, id/operationsPerGroup-r.random.IntN(2)), standby)
	if !standby && r.random.IntN(4) > 0 {
		call, objects = r.buildWrite(id, &operation)
	}
	if call.TimeoutMs = operationTimeout.Milliseconds(); r.random.IntN(8) == 0 {
		// This timeout may end at any step of the transaction.
		call.TimeoutMs = 1 + r.random.Int64N(30)
	}
	operation.Start = r.getTime()
	reply := r.sendRequest(call)
	operation.End, operation.Timeline, operation.TransactionID = r.getTime(), reply.Timeline, hex.EncodeToString(reply.TransactionID)
	switch reply.Error {
	case "":
		operation.Outcome, operation.Reads = checker.Committed, decodeReads(t, objects, reply)
		if len(operation.Writes) > 0 {
			r.commitCount.Add(1)
		}
	case "outcome_unknown":
		operation.Outcome = checker.Unknown
	case "conflict", "throttled", "snapshot_expired", "unavailable":
	default:
		t.Errorf("operation %d failed with %s: %s", id, reply.Error, reply.Message)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations[id] = operation
}

// recordDuring runs operations until injectFaults returns.
func (r *historyRecorder) recordDuring(t *testing.T, injectFaults func()) {
	var sessions sync.WaitGroup
	var isStopped atomic.Bool
	defer sessions.Wait()
	defer isStopped.Store(true)
	for index := range sessionCount {
		sessions.Go(func() {
			for ; !isStopped.Load(); time.Sleep(operationInterval) {
				r.runOperation(t, index == 0)
			}
		})
	}
	injectFaults()
}

func (r *historyRecorder) waitForCommits(t *testing.T, fault string) {
	t.Helper()
	expected := r.commitCount.Load() + progressCommitCount
	poller.WaitUntil(t, "the client commits after "+fault, func() bool { return r.commitCount.Load() >= expected })
}

func (r *historyRecorder) readFinalState(t *testing.T, standby bool) (reads []checker.Read) {
	t.Helper()
	for group := range len(r.history.Operations)/operationsPerGroup + 1 {
		call, objects := r.buildGroupView(group, standby)
		reads = append(reads, decodeReads(t, objects, r.requireSuccess(t, call))...)
	}
	return reads
}

// assignTimeline gives timeline to the operations that reported none. The checker needs only their side of a forced promotion.
func (r *historyRecorder) assignTimeline(timeline uint64) {
	for index := range r.history.Operations {
		operation := &r.history.Operations[index]
		operation.Timeline = cmp.Or(operation.Timeline, timeline)
	}
}

func (f fixture) testFaults(t *testing.T) {
	r := &historyRecorder{driver: f.driver, clock: recorder.New(nil, ""), random: testseed.NewRandom(t)}
	ctx, cluster, west := t.Context(), f.cluster, f.cluster.NodeIDsOf(localcluster.West)
	var lostCommit response
	r.recordDuring(t, func() {
		feed := f.startFeedCheck(t, "resumed/")
		feed.commitNext(t)
		f.injectNodeFaults(t, r)
		feed.commitNext(t)
		_, err := localcluster.RunSwitchover(func() error {
			_, err := cluster.runCommand(t, "switchover")
			return err
		})
		require.NoError(t, err)
		r.waitForCommits(t, "a switchover")
		feed.requireDelivery(t)
		require.NoError(t, cluster.WaitUntilSynchronized(ctx))
		require.NoError(t, cluster.SetLink(ctx, localcluster.NewSymmetricLink(linkemu.Settings{IsCut: true})))
		lostCommit = f.runSteps(t, "commit", newPut("lost", ""))
		require.NoError(t, cluster.Kill(west...))
	})
	r.assignTimeline(lostCommit.Timeline)

	r.history.LimitLifted = []checker.Interval{{Start: r.getTime(), End: math.MaxInt64}}
	var promotion pb.Procedure
	r.recordDuring(t, func() {
		output, err := cluster.runCommand(t, "promote", "--force", "--site", localcluster.East, "--output", "json")
		require.NoError(t, err)
		require.NoError(t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(output), &promotion))
		r.waitForCommits(t, "a forced promotion")
		reply := f.sendRequest(request{Op: "wait_for_standby", position: lostCommit.position})
		assert.Equal(t, "snapshot_expired", reply.Error, reply.Message)
		require.NoError(t, cluster.SetLink(ctx, localcluster.DefaultLink()))
		require.NoError(t, cluster.StartNodes(ctx, west...))
		require.NoError(t, cluster.WaitUntilAvailable(ctx))
		_, err = cluster.runCommand(t, "rejoin", "--site", localcluster.West)
		require.NoError(t, err)
		r.waitForCommits(t, "a rejoin")
	})
	r.assignTimeline(promotion.Timeline)
	f.checkHistory(t, r, &promotion, lostCommit.Timeline)
}

func (f fixture) injectNodeFaults(t *testing.T, r *historyRecorder) {
	ctx, cluster, east := t.Context(), f.cluster, f.cluster.NodeIDsOf(localcluster.East)
	for range 3 {
		cluster.dropReplies(func() { time.Sleep(5 * operationInterval) })
		r.waitForCommits(t, "dropped replies")
	}
	require.NoError(t, cluster.Kill(east[0]))
	r.waitForCommits(t, "a kill of its endpoint")
	require.NoError(t, cluster.StartNodes(ctx, east[0]))
	require.NoError(t, cluster.WaitUntilSynchronized(ctx))
	require.NoError(t, cluster.Pause(east[1]))
	r.waitForCommits(t, "a pause of a node")
	require.NoError(t, cluster.Resume(east[1]))
	require.NoError(t, cluster.WaitUntilSynchronized(ctx))
}

func (f fixture) checkHistory(t *testing.T, r *historyRecorder, promotion *pb.Procedure, abandonedTimeline uint64) {
	history := &r.history
	history.FinalPrimary = r.readFinalState(t, false)
	f.requireSuccess(t, request{Op: "wait_for_standby", position: f.runSteps(t, "commit", newPut("last", "")).position})
	history.FinalStandby = r.readFinalState(t, true)
	status, err := f.cluster.FetchStatus(t.Context(), f.cluster.NodeIDsOf(localcluster.East)[0])
	require.NoError(t, err)
	history.LagLimit = time.Duration(status.Standby.GetLagLimitMs()) * time.Millisecond
	for _, id := range status.Timelines {
		timeline := checker.Timeline{ID: id}
		if id == abandonedTimeline {
			timeline.LossWindow = new(r.clock.ConvertLossWindow(promotion.LossWindow))
		}
		history.Timelines = append(history.Timelines, timeline)
	}
	adminConfig, err := f.cluster.LoadClientConfig()
	require.NoError(t, err)
	var lost []*pb.LostTransaction
	poller.WaitForSuccess(t, "the reconciliation log is merged", func() error {
		lost, err = recorder.ReadReconciliationLog(t.Context(), adminConfig)
		return err
	})
	fork := workload.CommitPoint{Timeline: client.TimelineID(abandonedTimeline), Timestamp: client.Timestamp(promotion.ForkTimestamp)}
	entries, violations := recorder.CheckReconciliationLog(lost, []workload.CommitPoint{fork}, nil)
	require.Empty(t, violations)
	history.ReconciliationLog = entries
	result := checker.Check(history)
	t.Logf("%d operations, %d commits, %d lost in the forced promotion", len(history.Operations), r.commitCount.Load(), result.LostCount)
	require.Empty(t, result.Violations)
}
