package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// startProvisionalRead leaves the epoch fetch of the read unanswered.
func (h *harness) startProvisionalRead() (*reply, *wire.Read) {
	result := h.submitWithoutEpoch(&pb.Request{Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, ReadPoint: &pb.ReadPoint{Provisional: true}}})
	return result, takeMessages[*wire.Read](h, 1)[0].Message
}

func TestProvisionalCommitVotesAboveFetchSentAfterItsRead(t *testing.T) {
	for _, fetch := range []string{"complete", "in flight", "of another gateway"} {
		t.Run(fetch, func(t *testing.T) {
			h := newHarness(t)
			_, commit := h.newCommit(0, 1)
			result, read := h.startProvisionalRead()
			start := uint64(h.epoch.Timestamp())
			h.deliver(2, &wire.ReadResult{RequestId: read.RequestId, Values: []*pb.Value{{}}, Timestamp: start, LeaderToken: 9})
			commit.Commit.ReadKeys, commit.Commit.ReadPoint = read.Keys, result.Get.ReadPoint
			if fetch != "in flight" {
				h.answerEpochFetch()
			}
			if fetch == "of another gateway" {
				commit.Commit.ReadPoint.FetchToken += 1 << 40
			}
			h.submitWithoutEpoch(commit)
			if fetch != "complete" {
				takeMessages[*wire.Prepare](h, 0)
				h.answerEpochFetch()
			}
			for index, sent := range takeMessages[*wire.Prepare](h, 2) {
				requireEqual(t, "StartTimestamp", sent.Message.StartTimestamp, start)
				requireEqual(t, "VoteFloor", sent.Message.VoteFloor, uint64(h.epoch.Timestamp()))
				requireEqual(t, "LeaderToken", sent.Message.LeaderToken, []uint64{9, 0}[index])
			}
		})
	}
}

func TestDeclinedProvisionalReadBecomesStrict(t *testing.T) {
	h := newHarness(t)
	result, read := h.startProvisionalRead()
	h.answerEpochFetch()
	h.deliver(2, &wire.ReadResult{RequestId: read.RequestId})
	h.answerEpochFetch()
	h.answerReads([]*pb.Row{{Key: findKey(0)}})
	requireEqual(t, "Provisional", result.Get.ReadPoint.Provisional, false)
	requireEqual(t, "Timestamp", result.Get.ReadPoint.Timestamp, uint64(h.epoch.Timestamp()))
}
