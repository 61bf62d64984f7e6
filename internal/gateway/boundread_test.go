package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const testLeaderToken = 9

func newBoundGet() *pb.Request {
	return &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, BindToLeader: true}}
}

// readBound returns the read point of a bound read of shard 0.
func (h *harness) readBound() *pb.ReadPoint {
	result := h.submit(newBoundGet())
	read := takeMessages[*wire.Read](h, 1)[0].Message
	h.deliver(2, &wire.ReadResult{RequestId: read.RequestId, Values: []*pb.Value{{}}, Timestamp: read.Timestamp + 1, LeaderToken: testLeaderToken})
	requireEqual(h, "Timestamp", result.Get.ReadPoint.Timestamp, read.Timestamp+1)
	return result.Get.ReadPoint
}

func TestBoundReadUsesNoticeSentAfterItsArrival(t *testing.T) {
	h := newHarness(t)
	h.submitWithoutEpoch(newBoundGet())
	first := takeMessages[*wire.ReadNotice](h, 1)[0].Message
	h.submitWithoutEpoch(newBoundGet())
	h.submitWithoutEpoch(newBoundGet())
	takeMessages[*wire.Read](h, 0)
	h.answerEpochFetch()
	requireEqual(t, "first FetchSequence", takeMessages[*wire.Read](h, 1)[0].Message.FetchSequence, first.FetchSequence)
	second := takeMessages[*wire.ReadNotice](h, 1)[0].Message
	requireEqual(t, "the notices differ", second.FetchSequence != first.FetchSequence, true)
	h.answerEpochFetch()
	for _, sent := range takeMessages[*wire.Read](h, 2) {
		requireEqual(t, "later FetchSequence", sent.Message.FetchSequence, second.FetchSequence)
	}
}

func TestCommitAfterBoundReadNamesLeaderAndNeedsNoFetch(t *testing.T) {
	h := newHarness(t)
	_, commit := h.newCommit(0, 1)
	commit.Commit.ReadKeys, commit.Commit.ReadPoint = [][]byte{findKey(0)}, h.readBound()
	h.submitWithoutEpoch(commit)
	for index, sent := range takeMessages[*wire.Prepare](h, 2) {
		requireEqual(t, "StartTimestamp", sent.Message.StartTimestamp, commit.Commit.ReadPoint.Timestamp)
		requireEqual(t, "LeaderToken", sent.Message.LeaderToken, []uint64{testLeaderToken, 0}[index])
	}
}

func TestReadAtBoundPointWaitsForLeaderCheck(t *testing.T) {
	for _, failure := range []wire.Failure{wire.Failure_FAILURE_NONE, wire.Failure_FAILURE_CONFLICT} {
		t.Run(failure.String(), func(t *testing.T) {
			h := newHarness(t)
			result := h.submitWithoutEpoch(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(1)}, ReadPoint: h.readBound()}})
			reads := takeMessages[*wire.Read](h, 2)
			check, read := reads[0].Message, reads[1].Message
			requireEqual(t, "shard and token of the check", [2]uint64{uint64(check.Shard), check.LeaderToken}, [2]uint64{0, testLeaderToken})
			h.deliver(2, &wire.ReadResult{Shard: 1, RequestId: read.RequestId, Values: []*pb.Value{{}}})
			h.requirePending(result)
			h.deliver(2, &wire.ReadResult{RequestId: check.RequestId, Failure: failure})
			if failure == wire.Failure_FAILURE_NONE {
				requireEqual(t, "Binding", result.Get.ReadPoint.Binding, nil)
				return
			}
			h.requireError(result, pb.Error_CONFLICT, "leader of shard 0 has changed")
			requireEqual(t, "Get", result.Get, nil)
		})
	}
}

func TestBoundScanContinuesOnlyAtItsLeader(t *testing.T) {
	h := newHarness(t)
	result := h.submit(&pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Shard: new(uint32(0))}, BindToLeader: true}})
	notice, read := takeMessages[*wire.ReadNotice](h, 1)[0].Message, takeMessages[*wire.Read](h, 1)[0].Message
	requireEqual(t, "FetchSequence", read.FetchSequence, notice.FetchSequence)
	expected := [2]uint64{read.Timestamp + 1, testLeaderToken}
	h.deliver(2, &wire.ReadResult{RequestId: read.RequestId, Rows: []*pb.Row{{Key: []byte("a")}}, NextKey: []byte("b"), Timestamp: expected[0], LeaderToken: expected[1]})
	refill := takeMessages[*wire.Read](h, 1)[0].Message
	requireEqual(t, "timestamp and token of the refill", [2]uint64{refill.Timestamp, refill.LeaderToken}, expected)
	h.deliver(2, &wire.ReadResult{RequestId: refill.RequestId})
	requireEqual(t, "those of the response", [2]uint64{result.Scan.ReadPoint.Timestamp, result.Scan.ReadPoint.Binding.GetLeaderToken()}, expected)
}

func TestBindingOfUnknownShardIsRefused(t *testing.T) {
	h := newHarness(t)
	point := &pb.ReadPoint{Timestamp: 1, Timeline: testTimeline, Binding: &pb.LeaderBinding{Shard: testShardCount}}
	h.requireError(h.submit(&pb.Request{Get: &pb.GetRequest{ReadPoint: point}}), pb.Error_INVALID_ARGUMENT, "binding.shard")
}
